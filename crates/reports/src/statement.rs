//! A member's statement for one delivery day. It is written as a stream, so its memory depends on
//! the number of zones and not on the number of trades.

mod output;

use std::collections::BTreeMap;
use std::fmt;
use std::io::{self, Write};
use std::str::FromStr;

use hinterland_types::{
    Amount, BlockHeader, BlockId, Chain, ChainId, DateTime, Height, Name, ParseError, Price,
    Quantity, TradeEvent, TradeRef,
};
use serde::{Serialize, Serializer};
use utoipa::ToSchema;

use self::output::Output;
pub use self::output::escape_formula;
use crate::local_day::{LocalDay, get_trade_periods};

const STATEMENT_FORMAT_VERSION: u32 = 1;
/// The number of units of an [`Amount`] of energy in one unit of a [`Quantity`].
const AMOUNT_UNITS_PER_QUANTITY_UNIT: i128 = 100;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StatementFormat {
    Csv,
    Json,
}

impl FromStr for StatementFormat {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        match text {
            "csv" => Ok(Self::Csv),
            "json" => Ok(Self::Json),
            _ => Err(ParseError::new(text, "csv or json")),
        }
    }
}

/// Whose trades of which day a statement lists, up to which final block.
#[derive(Debug, Clone)]
pub struct StatementScope {
    pub participant: Name,
    pub day: LocalDay,
    pub header: BlockHeader,
}

/// The JSON form of a statement. [`StatementWriter`] writes it without holding it.
#[derive(ToSchema)]
pub struct JsonStatement<'a> {
    pub trades: Vec<TradeRow<'a>>,
    pub positions: Vec<PositionRow<'a>>,
    pub summary: StatementSummary,
}

/// The energy of a trade on one day. It has three decimals like a [`Quantity`], or five if a split
/// at midnight needs them.
struct Energy(Amount);

impl fmt::Display for Energy {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self(amount @ Amount(units)) = self;
        match units % AMOUNT_UNITS_PER_QUANTITY_UNIT {
            0 => Quantity((units / AMOUNT_UNITS_PER_QUANTITY_UNIT) as i64).fmt(formatter),
            _ => amount.fmt(formatter),
        }
    }
}

impl Serialize for Energy {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

/// The part of a trade that delivers on the day.
#[derive(Serialize, ToSchema)]
pub struct TradeRow<'a> {
    trade_id: &'a str,
    side: &'static str,
    counterparty: Name,
    zone: Name,
    delivery_start: &'a str,
    duration_min: u8,
    #[schema(value_type = Amount)]
    quantity_mwh: Energy,
    price_per_mwh: Price,
    cash: Amount,
    height: Height,
    block_time: DateTime,
    /// The row reverses an earlier one.
    is_cancellation: bool,
}

#[derive(Serialize, ToSchema)]
pub struct PositionRow<'a> {
    zone: Name,
    delivery_start: &'a str,
    net_quantity_mwh: Amount,
}

#[derive(Debug, Clone, Serialize, ToSchema)]
pub struct StatementSummary {
    pub format_version: u32,
    pub chain_id: ChainId,
    pub participant: Name,
    pub delivery_day: String,
    pub time_zone: String,
    pub quarter_hour_count: usize,
    pub height: Height,
    pub block_id: BlockId,
    pub block_time: DateTime,
    /// The number of rows of trades and cancellations.
    pub trade_count: u64,
    pub net_cash: Amount,
}

pub struct StatementWriter<W: Write> {
    output: Output<W>,
    scope: StatementScope,
    summary: StatementSummary,
    local_times: BTreeMap<u32, String>,
    /// For each zone with a trade, the net energy of each quarter-hour of the day.
    positions: BTreeMap<Name, Vec<Amount>>,
}

impl<W: Write> StatementWriter<W> {
    pub fn new(
        chain: &Chain,
        scope: StatementScope,
        format: StatementFormat,
        writer: W,
    ) -> io::Result<Self> {
        let output = Output::new(format, writer)?;
        let day = &scope.day;
        let slot = scope.header.slot;
        let summary = StatementSummary {
            format_version: STATEMENT_FORMAT_VERSION,
            chain_id: chain.id(),
            participant: scope.participant,
            delivery_day: day.date().to_string(),
            time_zone: day.time_zone_name().to_owned(),
            quarter_hour_count: day.periods().len(),
            height: scope.header.height,
            block_id: scope.header.compute_id(),
            block_time: DateTime(chain.get_slot_start(slot)),
            trade_count: 0,
            net_cash: Amount(0),
        };
        let local_times = day.periods().map(|p| (p, day.format_period(p))).collect();
        Ok(Self { output, scope, summary, local_times, positions: BTreeMap::new() })
    }

    pub fn includes_trade(&self, trade: TradeRef) -> bool {
        trade.has_party(self.scope.participant) && self.scope.day.has_delivery(trade)
    }

    /// Writes a row if the statement includes the trade. That of a cancellation has the opposite
    /// quantity and cash.
    pub fn add_event(&mut self, event: TradeEvent) -> io::Result<()> {
        let TradeEvent { height, block_time, mut trade, is_cancellation } = event;
        if !self.includes_trade(trade.to_ref()) {
            return Ok(());
        }
        if is_cancellation {
            trade.quantity_mwh.0 = -trade.quantity_mwh.0;
        }
        let trade_periods = get_trade_periods(trade.to_ref());
        let day_periods = self.scope.day.periods();
        let (side, counterparty, sign) = if trade.buyer == self.scope.participant {
            ("buy", trade.seller, 1)
        } else {
            ("sell", trade.buyer, -1)
        };
        let periods =
            trade_periods.start.max(day_periods.start)..trade_periods.end.min(day_periods.end);
        let energy = i128::from(trade.quantity_mwh.0) * AMOUNT_UNITS_PER_QUANTITY_UNIT;
        let period_energy = energy / trade_periods.len() as i128;
        let create_positions = || vec![Amount(0); day_periods.len()];
        let positions = self.positions.entry(trade.zone).or_insert_with(create_positions);
        for period in periods.clone() {
            positions[(period - day_periods.start) as usize].0 += sign * period_energy;
        }
        // The cash of a trade that spans midnight belongs to the day on which it starts.
        let starts_on_day = day_periods.contains(&trade_periods.start);
        let row = TradeRow {
            trade_id: trade.trade_id.as_str(),
            side,
            counterparty,
            zone: trade.zone,
            delivery_start: &self.local_times[&periods.start],
            duration_min: 15 * periods.len() as u8,
            quantity_mwh: Energy(Amount(period_energy * periods.len() as i128)),
            price_per_mwh: trade.price_per_mwh,
            cash: Amount(if starts_on_day { -sign * trade.compute_amount().0 } else { 0 }),
            height,
            block_time,
            is_cancellation,
        };
        self.summary.net_cash.0 += row.cash.0;
        self.summary.trade_count += 1;
        self.output.write_trade(&row, self.summary.trade_count == 1)
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.output.flush()
    }

    /// Writes the positions and the summary, whose presence marks a statement as whole.
    pub fn finish(self) -> io::Result<StatementSummary> {
        let Self { output, scope, summary, local_times, positions, .. } = self;
        let first_period = scope.day.periods().start;
        let local_times = &local_times;
        let rows = positions.into_iter().flat_map(|(zone, amounts)| {
            amounts.into_iter().zip(local_times.values()).map(move |(amount, delivery_start)| {
                PositionRow { zone, delivery_start, net_quantity_mwh: amount }
            })
        });
        output.write_end(rows.collect(), &summary, &local_times[&first_period])?;
        Ok(summary)
    }
}
