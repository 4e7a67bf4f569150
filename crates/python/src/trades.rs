//! Converts the trades of a call, and checks them before any is sent.

use std::collections::HashMap;

use hinterland_types::{Directory, Intent, Name, Trade, TradeId};
use pyo3::exceptions::PyValueError;
use pyo3::intern;
use pyo3::prelude::*;

use crate::failure::{Exception, Failure};

/// A `hinterland.Trade`, whose constructor has checked its fields.
#[derive(FromPyObject)]
pub struct PythonTrade(#[pyo3(from_py_with = extract_trade)] pub Trade);

fn extract_trade(trade: &Bound<'_, PyAny>) -> PyResult<Trade> {
    let py = trade.py();
    let extract_name = |field| -> PyResult<Name> {
        trade.getattr(field)?.extract::<&str>()?.parse().map_err(create_value_error)
    };
    let trade_id = trade.getattr(intern!(py, "trade_id"))?.extract::<String>()?;
    let terms = trade.getattr(intern!(py, "_terms"))?;
    let (delivery_start, duration_min, quantity_mwh, price_per_mwh) =
        borsh::from_slice(terms.extract()?).map_err(create_value_error)?;
    Ok(Trade {
        trade_id: TradeId::try_from(trade_id).map_err(create_value_error)?,
        buyer: extract_name(intern!(py, "buyer"))?,
        seller: extract_name(intern!(py, "seller"))?,
        zone: extract_name(intern!(py, "zone"))?,
        delivery_start,
        duration_min,
        quantity_mwh,
        price_per_mwh,
    })
}

pub fn create_value_error(error: impl ToString) -> PyErr {
    PyValueError::new_err(error.to_string())
}

/// Returns for each of `trades` the index of its first occurrence. Refuses what no directory allows.
pub fn find_first_indexes(trades: &[Trade], intent: Intent) -> Result<Vec<usize>, Failure> {
    let mut first_indexes = HashMap::with_capacity(trades.len());
    let indexes = trades.iter().enumerate().map(|(index, trade)| {
        let Trade { buyer, seller, trade_id, .. } = trade;
        let first_index = *first_indexes.entry((buyer, seller, trade_id)).or_insert(index);
        let reason = if intent != Intent::Withdraw && trade_id.as_str().contains('\u{feff}') {
            "trade_id contains a byte order mark, so it would settle apart from the same id without one"
        } else if trades[first_index] != *trade {
            "an earlier trade has the same buyer, seller and trade_id with other terms"
        } else {
            return Ok(first_index);
        };
        Err(create_trade_failure(index, trade, reason))
    });
    indexes.collect()
}

pub fn check_trades(directory: &Directory, signer: Name, trades: &[Trade]) -> Result<(), Failure> {
    trades.iter().enumerate().try_for_each(|(index, trade)| {
        let checked = directory.check_trade(signer, trade);
        checked.map(drop).map_err(|error| create_trade_failure(index, trade, error))
    })
}

fn create_trade_failure(index: usize, trade: &Trade, reason: impl std::fmt::Display) -> Failure {
    let message = format!("trades[{index}] with trade_id {:?}: {reason}", trade.trade_id.as_str());
    Failure { index: Some(index), ..Failure::new(Exception::InvalidTrade, message) }
}
