//! What a run sends and when: generated traffic, or the rows of a CSV file.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::str::FromStr;
use std::time::Duration;

use csv::StringRecord;
use hinterland_trade_import::{ExtraColumns, TableOptions};
use hinterland_types::{Chain, Directory, Name, QuarterHour, Settings, Timestamp, Trade};

use crate::generator::{Generator, Traffic};

const COLUMNS: [&str; 9] = [
    "offset_ms",
    "trade_id",
    "buyer",
    "seller",
    "zone",
    "delivery_offset_min",
    "duration_min",
    "quantity_mwh",
    "price_per_mwh",
];
const MAX_OFFSET_MS: f64 = 7.0 * 24.0 * 3_600_000.0;

/// Who trades with whom in generated traffic, and when.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub enum Pattern {
    /// Each trade draws both parties from Zipf's distribution.
    #[default]
    Zipf,
    /// The first party is in half of the trades. The others follow Zipf's distribution.
    Hub,
    /// Up to 5,000 trades between the same two parties arrive at once.
    Bursts,
}

#[derive(Debug, Clone)]
pub enum Workload {
    /// `rate × duration_s` generated trades. The same `seed` gives the same traffic, apart from
    /// a prefix of the trade ids that is new in every run.
    Generated { rate: u32, duration_s: u32, seed: u64, pattern: Pattern },
    /// The output of [`parse_workload`].
    Rows(Vec<WorkloadRow>),
}

/// A valid row of a workload file.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct WorkloadRow {
    offset: Duration,
    delivery_offset_quarter_hours: i32,
    /// Its `delivery_start` is set when the run starts.
    trade: Trade,
}

impl WorkloadRow {
    pub(crate) fn buyer(&self) -> Name {
        self.trade.buyer
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ScheduledTrade {
    /// The index in the workload, which need not be in order of `offset`.
    pub row_index: u64,
    /// The scheduled time, counted from the start of the run.
    pub offset: Duration,
    pub trade: Trade,
}

/// The trades of a run in order of `offset`.
pub(crate) type Schedule = Box<dyn Iterator<Item = ScheduledTrade> + Send>;

#[derive(Debug, thiserror::Error)]
pub enum WorkloadError {
    #[error(transparent)]
    Csv(#[from] csv::Error),
    #[error("the header has no column {column}; expected {}", COLUMNS.join(","))]
    MissingColumn { column: &'static str },
    #[error("line {line}: {reason}")]
    InvalidRow { line: u64, reason: String },
    #[error(transparent)]
    InvalidTable(#[from] anyhow::Error),
}

impl Workload {
    pub fn count_trades(&self) -> u64 {
        match self {
            Self::Generated { rate, duration_s, .. } => u64::from(*rate) * u64::from(*duration_s),
            Self::Rows(rows) => rows.len() as u64,
        }
    }

    /// Returns an upper bound on the offsets of the trades.
    pub fn get_duration(&self) -> Duration {
        match self {
            Self::Generated { duration_s, .. } => Duration::from_secs((*duration_s).into()),
            Self::Rows(rows) => rows.iter().map(|row| row.offset).max().unwrap_or_default(),
        }
    }

    /// Lists the participants that buy or sell. In generated traffic those are the participants
    /// for which `has_key` is true, except agents.
    pub fn list_parties(&self, directory: &Directory, has_key: impl Fn(Name) -> bool) -> Vec<Name> {
        let parties: BTreeSet<Name> = match self {
            Self::Generated { .. } => {
                let participants = directory.participants();
                let agents: BTreeSet<_> = participants.iter().flat_map(|p| &p.agents).collect();
                let names = participants.iter().map(|participant| participant.name);
                names.filter(|name| has_key(*name) && !agents.contains(name)).collect()
            }
            Self::Rows(rows) => {
                rows.iter().flat_map(|row| [row.trade.buyer, row.trade.seller]).collect()
            }
        };
        parties.into_iter().collect()
    }

    /// Returns the trades of a run from `start` to `end` in order of `offset`.
    pub fn into_schedule(
        self,
        chain: &Chain,
        settings: &Settings,
        parties: &[Name],
        start: Timestamp,
        end: Timestamp,
    ) -> Schedule {
        let trade_count = self.count_trades();
        let duration = self.get_duration();
        match self {
            Self::Generated { seed, pattern, .. } => {
                let traffic = Traffic { trade_count, duration, seed, pattern };
                Box::new(Generator::new(chain, settings, parties, traffic, end))
            }
            Self::Rows(rows) => {
                let boundary = QuarterHour::containing(start).0 + 1;
                let schedule_row = |(row, row_index): (WorkloadRow, u64)| {
                    let index = boundary.saturating_add_signed(row.delivery_offset_quarter_hours);
                    let trade = Trade { delivery_start: QuarterHour(index), ..row.trade };
                    ScheduledTrade { row_index, offset: row.offset, trade }
                };
                let mut trades: Vec<_> = rows.into_iter().zip(0..).map(schedule_row).collect();
                trades.sort_by_key(|trade| trade.offset);
                Box::new(trades.into_iter())
            }
        }
    }
}

/// Parses a workload file, and checks that every trade is well formed under `directory`. Headers ignore
/// case and treat spaces as underscores, and empty rows are skipped. Also returns the notices about
/// ignored columns.
pub fn parse_workload(
    directory: &Directory,
    text: &str,
    options: &TableOptions,
) -> Result<(Workload, Vec<String>), WorkloadError> {
    let mut reader =
        csv::ReaderBuilder::new().trim(csv::Trim::All).flexible(true).from_reader(text.as_bytes());
    let header: Vec<_> =
        reader.headers()?.iter().map(|name| name.to_lowercase().replace(' ', "_")).collect();
    if let Some(column) = COLUMNS.into_iter().find(|column| !header.iter().any(|h| h == column)) {
        return Err(WorkloadError::MissingColumn { column });
    }
    let mut extra_columns = ExtraColumns::new(reader.headers()?, 1, &COLUMNS, options)?;
    let mut rows = Vec::new();
    let mut record = StringRecord::new();
    while reader.read_record(&mut record)? {
        let position = record.position().expect("the reader sets the position");
        let line = position.line();
        let to_error = |reason| WorkloadError::InvalidRow { line, reason };
        if reader.position().byte() == text.len() as u64 {
            let row_text = &text[position.byte() as usize..];
            let result = options.check_last_row(&record, row_text, b',', &extra_columns);
            result.map_err(|error| to_error(error.to_string()))?;
        }
        if !record.iter().all(str::is_empty) {
            let row = RowParser { header: &header, record: &record }.parse_row(directory);
            rows.push(row.map_err(to_error)?);
            extra_columns.check_row(&record, line).map_err(|error| to_error(error.to_string()))?;
        }
    }
    options.check_row_count(rows.len())?;
    Ok((Workload::Rows(rows), extra_columns.list_notices()))
}

struct RowParser<'a> {
    header: &'a [String],
    record: &'a StringRecord,
}

impl RowParser<'_> {
    fn parse_field<T: FromStr<Err: Display>>(&self, column: &str) -> Result<T, String> {
        let field = self.header.iter().zip(self.record).find(|(name, _)| *name == column);
        let text = field.map_or("", |(_, text)| text);
        text.parse().map_err(|error| format!("{column} {text:?} is invalid: {error}"))
    }

    fn parse_row(&self, directory: &Directory) -> Result<WorkloadRow, String> {
        let field_count = self.record.len();
        let expected = self.header.len();
        if field_count != expected {
            return Err(format!("the row has {field_count} fields; expected {expected}"));
        }
        let offset_ms: f64 = self.parse_field("offset_ms")?;
        if !(0.0..=MAX_OFFSET_MS).contains(&offset_ms) {
            return Err(format!("offset_ms {offset_ms} must be from 0 to {MAX_OFFSET_MS}"));
        }
        let delivery_offset_min: i32 = self.parse_field("delivery_offset_min")?;
        if delivery_offset_min % 15 != 0 {
            return Err(format!(
                "delivery_offset_min {delivery_offset_min} must be a multiple of 15"
            ));
        }
        let trade = Trade {
            trade_id: self.parse_field("trade_id")?,
            buyer: self.parse_field("buyer")?,
            seller: self.parse_field("seller")?,
            zone: self.parse_field("zone")?,
            delivery_start: QuarterHour(0),
            duration_min: self.parse_field("duration_min")?,
            quantity_mwh: self.parse_field("quantity_mwh")?,
            price_per_mwh: self.parse_field("price_per_mwh")?,
        };
        directory.check_trade(trade.buyer, &trade).map_err(|error| error.to_string())?;
        Ok(WorkloadRow {
            offset: Duration::from_micros((offset_ms * 1000.0).round() as u64),
            delivery_offset_quarter_hours: delivery_offset_min / 15,
            trade,
        })
    }
}
