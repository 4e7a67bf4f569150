//! The workload file of `hinterland bench`. It is written in advance, so that the checker knows
//! the submitted terms from a source other than the chain.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hinterland_bench::{Pattern, Workload};
use hinterland_types::{Chain, Name, Price, Quantity, QuarterHour, Timestamp, Trade, TradeId};
use serde::{Deserialize, Serialize};

/// One trade in this many is submitted a second time.
const RESUBMISSION_PERIOD: u64 = 200;
const RESUBMISSION_DELAY_MS: u64 = 2_000;

/// A period of constant mean rate.
#[derive(Debug, Clone, Copy)]
pub struct LoadPhase {
    pub rate: u32,
    pub duration_s: u32,
}

#[derive(Serialize, Deserialize)]
struct Row {
    offset_ms: f64,
    trade_id: TradeId,
    buyer: Name,
    seller: Name,
    zone: Name,
    delivery_offset_min: i32,
    duration_min: u8,
    quantity_mwh: Quantity,
    price_per_mwh: Price,
}

/// Writes the traffic that `bench --rate` generates for each of `phases`, with resubmissions.
pub fn write_workload(path: &Path, chain: &Chain, phases: &[LoadPhase], seed: u64) -> Result<()> {
    let writer = csv::Writer::from_path(path);
    let mut writer = writer.with_context(|| format!("cannot create {}", path.display()))?;
    let end_ms: u64 = phases.iter().map(|phase| u64::from(phase.duration_s) * 1000).sum();
    let now = Timestamp::now();
    let mut phase_start_ms = 0;
    for &LoadPhase { rate, duration_s } in phases {
        let workload = Workload::Generated { rate, duration_s, seed, pattern: Pattern::Zipf };
        let parties = workload.list_parties(chain.genesis_directory(), |_| true);
        ensure!(parties.len() >= 2, "a workload needs 2 parties; there are {}", parties.len());
        let end = now + Duration::from_millis(end_ms);
        for scheduled in
            workload.into_schedule(chain, chain.genesis_directory().settings(), &parties, now, end)
        {
            let trade = scheduled.trade;
            let quarter_hour_count = trade.delivery_start.0 - get_first_boundary(now);
            let mut row = Row {
                offset_ms: (phase_start_ms * 1000 + scheduled.offset.as_micros() as u64) as f64
                    / 1e3,
                trade_id: trade.trade_id,
                buyer: trade.buyer,
                seller: trade.seller,
                zone: trade.zone,
                delivery_offset_min: quarter_hour_count as i32 * 15,
                duration_min: trade.duration_min,
                quantity_mwh: trade.quantity_mwh,
                price_per_mwh: trade.price_per_mwh,
            };
            writer.serialize(&row)?;
            row.offset_ms += RESUBMISSION_DELAY_MS as f64;
            if scheduled.row_index % RESUBMISSION_PERIOD == 0 && row.offset_ms < end_ms as f64 {
                writer.serialize(&row)?;
            }
        }
        phase_start_ms += u64::from(duration_s) * 1000;
    }
    Ok(writer.flush()?)
}

/// Writes one row between two parties for each index of a trade and its offset in milliseconds.
pub fn write_pair_trades(
    path: &Path,
    chain: &Chain,
    [buyer, seller]: [Name; 2],
    rows: impl Iterator<Item = (u32, f64)>,
) -> Result<()> {
    let mut writer = csv::Writer::from_path(path)?;
    for (index, offset_ms) in rows {
        writer.serialize(Row {
            offset_ms,
            trade_id: format!("burst-{index:030}").parse()?,
            buyer,
            seller,
            zone: chain.genesis_directory().zones()[0],
            delivery_offset_min: 600,
            duration_min: 15,
            quantity_mwh: "1".parse()?,
            price_per_mwh: "50".parse()?,
        })?;
    }
    Ok(writer.flush()?)
}

/// Returns the trades that a run from `start` submits for the file at `path`.
pub fn read_workload(path: &Path, start: Timestamp) -> Result<Vec<Trade>> {
    let create_trade = |row: Row| Trade {
        trade_id: row.trade_id,
        buyer: row.buyer,
        seller: row.seller,
        zone: row.zone,
        delivery_start: QuarterHour(
            get_first_boundary(start).saturating_add_signed(row.delivery_offset_min / 15),
        ),
        duration_min: row.duration_min,
        quantity_mwh: row.quantity_mwh,
        price_per_mwh: row.price_per_mwh,
    };
    csv::Reader::from_path(path)
        .and_then(|reader| reader.into_deserialize().map(|row| row.map(create_trade)).collect())
        .with_context(|| format!("cannot read {}", path.display()))
}

fn get_first_boundary(start: Timestamp) -> u32 {
    QuarterHour::containing(start).0 + 1
}
