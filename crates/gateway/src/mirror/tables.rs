//! The statements on the mirror's tables. Each change moves the cursor in the same transaction.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hinterland_api_types::FeedCursor;
use hinterland_types::{
    Amount, CashMovement, ChainId, DateTime, Height, Name, ResultLocation, ResultRef, Timestamp,
    Trade, TradeId,
};
use serde::Serialize;
use utoipa::ToSchema;

use super::database::{Database, TextRow};
use super::rows::Column::{Decimal, Plain};
use super::rows::{Rows, Table, Writes, to_cell};
use super::sums::{Delivery, Sums};

const BLOCKS: Table = Table {
    name: "blocks",
    columns: &[Plain("height"), Plain("block_time"), Plain("feed_cursor")],
    is_sum: false,
};
const RESULTS: Table = Table {
    name: "results",
    columns: &[
        Plain("height"),
        Plain("leaf_index"),
        Plain("block_time"),
        Plain("result"),
        Plain("submitter"),
        Plain("trade_id"),
        Plain("buyer"),
        Plain("seller"),
        Plain("zone"),
        Plain("delivery_start"),
        Plain("duration_min"),
        Decimal("quantity_mwh"),
        Decimal("price_per_mwh"),
    ],
    is_sum: false,
};
const CANCELLATIONS: Table = Table {
    name: "cancellations",
    columns: &[Plain("result_height"), Plain("leaf_index"), Plain("height")],
    is_sum: false,
};
const CASH_ENTRIES: Table = Table {
    name: "cash_entries",
    columns: &[
        Plain("height"),
        Plain("entry_index"),
        Plain("block_time"),
        Plain("participant"),
        Plain("kind"),
        Decimal("amount"),
        Plain("reference"),
        Plain("cycle"),
        Plain("counterparty"),
        Plain("zone"),
        Plain("delivery_start"),
        Plain("duration_min"),
        Decimal("quantity_mwh"),
    ],
    is_sum: false,
};
/// The tables whose rows each belong to the block at `height`.
const BLOCK_TABLES: [&Table; 4] = [&BLOCKS, &RESULTS, &CANCELLATIONS, &CASH_ENTRIES];
const BALANCES: Table = Table {
    name: "balances",
    columns: &[Plain("participant"), Decimal("cash_balance")],
    is_sum: true,
};
const POSITIONS: Table = Table {
    name: "positions",
    columns: &[
        Plain("participant"),
        Plain("zone"),
        Plain("delivery_start"),
        Decimal("net_quantity_mwh"),
    ],
    is_sum: true,
};

#[derive(Debug, thiserror::Error)]
#[error("the database holds the tables of {member} on chain {chain_id}")]
pub struct ForeignDatabase {
    chain_id: ChainId,
    member: Name,
}

/// A row of the table `results`.
#[derive(Serialize, ToSchema)]
pub struct ResultRow {
    pub height: Height,
    pub leaf_index: u32,
    block_time: DateTime,
    /// `settled`, `credit_rejected`, `expired` or `withdrawn`. It is `unknown` for a settled trade that
    /// may be cancelled, if both parties have revoked this agent.
    pub result: String,
    submitter: Name,
    pub trade: Trade,
    /// The block in which the operators have cancelled a settled trade.
    pub cancellation_height: Option<Height>,
}

/// Creates or migrates the tables, which must belong to `member` on `chain_id`, and returns their cursor.
pub async fn open_tables(
    database: &mut Database,
    chain_id: ChainId,
    member: Name,
) -> Result<FeedCursor> {
    database.migrate_schema().await?;
    let insertion = "INSERT INTO mirror VALUES (1, $1, $2, 0, '0') ON CONFLICT DO NOTHING";
    database.query_rows(insertion, &[&chain_id.to_string(), member.as_str()]).await?;
    read_cursor(database, chain_id, member).await
}

/// Fails unless the tables belong to `member` on `chain_id`.
pub async fn read_cursor(
    database: &mut Database,
    chain_id: ChainId,
    member: Name,
) -> Result<FeedCursor> {
    let columns = [Plain("chain_id"), Plain("member"), Plain("feed_cursor")];
    let rows = database.select_rows(&columns, "mirror", &[]).await?;
    let mut row = rows.into_iter().next().context("the table `mirror` is empty")?;
    let owner = ForeignDatabase { chain_id: row.parse_next()?, member: row.parse_next()? };
    ensure!((owner.chain_id, owner.member) == (chain_id, member), owner);
    row.parse_next()
}

fn format_cursor_update(old: FeedCursor, new: FeedCursor) -> String {
    let height = new.height;
    format!(
        "UPDATE mirror SET height = {height}, feed_cursor = '{new}' WHERE feed_cursor = '{old}'"
    )
}

fn create_sum_rows(sums: &Sums) -> [Rows; 2] {
    let [mut balances, mut positions] = [&BALANCES, &POSITIONS].map(Rows::new);
    sums.iter_balances().for_each(|(name, amount)| balances.push_row(&[&name, &amount]));
    for (participant, zone, delivery_start, quantity) in sums.iter_positions() {
        positions.push_row(&[&participant, &zone, &delivery_start, &quantity]);
    }
    [balances, positions]
}

/// Collects the rows of the blocks that follow a cursor.
pub struct Append {
    start: FeedCursor,
    /// The cursor of the current block.
    pub end: FeedCursor,
    block_time: String,
    /// The number of cash entries of the current block, or `None` before its first row.
    entry_count: Option<u32>,
    blocks: Rows,
    results: Rows,
    entries: Rows,
    /// Each with the height that cancels it. Both parties report a cancellation.
    cancellations: BTreeMap<ResultLocation, Height>,
    sums: Sums,
}

impl Append {
    pub fn new(cursor: FeedCursor) -> Self {
        Self {
            start: cursor,
            end: cursor,
            block_time: String::new(),
            entry_count: None,
            blocks: Rows::new(&BLOCKS),
            results: Rows::new(&RESULTS),
            entries: Rows::new(&CASH_ENTRIES),
            cancellations: BTreeMap::new(),
            sums: Sums::default(),
        }
    }

    pub fn start_block(&mut self, cursor: FeedCursor, timestamp: Timestamp) {
        // With a fixed number of decimals, the order of the texts is that of the times.
        let time = jiff::Timestamp::UNIX_EPOCH + Duration::from_millis(timestamp.0);
        (self.end, self.block_time, self.entry_count) = (cursor, format!("{time:.3}"), None);
    }

    /// Gives the current block its row, and returns its `entry_count`.
    fn record_block(&mut self) -> u32 {
        *self.entry_count.get_or_insert_with(|| {
            self.blocks.push_row(&[&self.end.height, &self.block_time, &self.end]);
            0
        })
    }

    pub fn add_result(&mut self, leaf_index: u32, result: ResultRef) {
        self.record_block();
        let ResultRef { submitter, outcome, trade } = result;
        self.results.push_row(&[
            &self.end.height,
            &leaf_index,
            &self.block_time,
            &outcome,
            &submitter,
            &trade.to_trade_id(),
            trade.buyer,
            trade.seller,
            trade.zone,
            &trade.delivery_start,
            &trade.duration_min,
            &trade.quantity_mwh,
            &trade.price_per_mwh,
        ]);
    }

    pub fn add_cancellation(&mut self, location: ResultLocation) {
        self.record_block();
        self.cancellations.insert(location, self.end.height);
    }

    pub fn add_cash_entry(
        &mut self,
        participant: Name,
        movement: &CashMovement,
        delivery: Option<Delivery>,
    ) {
        let entry_index = self.record_block();
        self.entry_count = Some(entry_index + 1);
        self.sums.add_entry(participant, movement.cash_change, delivery);
        let delivery = delivery.as_ref();
        self.entries.push_row(&[
            &self.end.height,
            &entry_index,
            &self.block_time,
            &participant,
            &movement.kind,
            &movement.cash_change,
            &movement.reference,
            to_cell(movement.cycle.as_ref()),
            to_cell(movement.counterparty.as_ref()),
            to_cell(delivery.map(|delivery| &delivery.zone)),
            to_cell(delivery.map(|delivery| &delivery.delivery_start)),
            to_cell(delivery.map(|delivery| &delivery.duration_min)),
            to_cell(delivery.map(|delivery| &delivery.quantity_mwh)),
        ]);
    }

    pub fn into_writes(self) -> Writes {
        let mut cancellations = Rows::new(&CANCELLATIONS);
        for (location, height) in self.cancellations {
            cancellations.push_row(&[&location.height(), &{ location.leaf_index }, &height]);
        }
        let rows = [self.blocks, self.results, cancellations, self.entries].into_iter();
        Writes {
            cursor_update: format_cursor_update(self.start, self.end),
            deletions: Vec::new(),
            rows: rows.chain(create_sum_rows(&self.sums)).collect(),
        }
    }
}

/// Undoes the block of `cursor`, and returns the cursor of the previous block that has rows.
pub async fn undo_block(database: &mut Database, cursor: FeedCursor) -> Result<FeedCursor> {
    let height = cursor.height;
    let source = format!("blocks WHERE height < {height} ORDER BY height DESC LIMIT 1");
    let previous = match database.select_rows(&[Plain("feed_cursor")], &source, &[]).await?.pop() {
        Some(mut row) => row.parse_next()?,
        None => FeedCursor::default(),
    };
    let columns = [
        Plain("participant"),
        Decimal("amount"),
        Plain("zone"),
        Plain("delivery_start"),
        Plain("duration_min"),
        Decimal("quantity_mwh"),
    ];
    let mut sums = Sums::default();
    let source = format!("cash_entries WHERE height = {height}");
    for mut row in database.select_rows(&columns, &source, &[]).await? {
        let (participant, Amount(units)) = (row.parse_next()?, row.parse_next()?);
        let delivery = match row.parse_optional()? {
            None => None,
            Some(zone) => Some(Delivery {
                zone,
                delivery_start: row.parse_next()?,
                duration_min: row.parse_next()?,
                quantity_mwh: row.parse_next()?,
            }),
        };
        sums.add_entry(participant, Amount(-units), delivery.map(Delivery::to_reversed));
    }
    let format_deletion =
        |table: &Table| format!("DELETE FROM {} WHERE height = {height}", table.name);
    let writes = Writes {
        cursor_update: format_cursor_update(cursor, previous),
        deletions: BLOCK_TABLES.map(format_deletion).into(),
        rows: create_sum_rows(&sums).into(),
    };
    database.apply_writes(&writes).await.map(|()| previous)
}

/// Lists the results with `trade_id`, or all, from the latest.
pub async fn list_results(
    database: &mut Database,
    trade_id: Option<&TradeId>,
    max_count: u32,
) -> Result<Vec<ResultRow>> {
    let condition = if trade_id.is_some() { "WHERE trade_id = $1" } else { "" };
    let source =
        format!("results {condition} ORDER BY height DESC, leaf_index DESC LIMIT {max_count}");
    let parameters = Vec::from_iter(trade_id.map(TradeId::as_str));
    let rows = database.select_rows(RESULTS.columns, &source, &parameters).await?;
    rows.into_iter().map(parse_result).collect()
}

/// Returns whether `member` has confirmed a trade as an agent.
pub async fn has_foreign_trade(database: &mut Database, member: Name) -> Result<bool> {
    let source = "results WHERE buyer <> $1 AND seller <> $1 LIMIT 1";
    Ok(!database.select_rows(&[Plain("height")], source, &[member.as_str()]).await?.is_empty())
}

/// Lists each cancelled result with the height that cancels it.
pub async fn list_cancellations(database: &mut Database) -> Result<Vec<(ResultLocation, Height)>> {
    let columns = ["result_height", "leaf_index", "height"].map(Plain);
    let parse_row = |mut row: TextRow| {
        let location =
            ResultLocation { height: Height(row.parse_next()?), leaf_index: row.parse_next()? };
        Ok((location, Height(row.parse_next()?)))
    };
    database.select_rows(&columns, "cancellations", &[]).await?.into_iter().map(parse_row).collect()
}

fn parse_result(mut row: TextRow) -> Result<ResultRow> {
    Ok(ResultRow {
        height: Height(row.parse_next()?),
        leaf_index: row.parse_next()?,
        block_time: row.parse_next()?,
        result: row.parse_next()?,
        submitter: row.parse_next()?,
        trade: Trade {
            trade_id: row.parse_next()?,
            buyer: row.parse_next()?,
            seller: row.parse_next()?,
            zone: row.parse_next()?,
            delivery_start: row.parse_next()?,
            duration_min: row.parse_next()?,
            quantity_mwh: row.parse_next()?,
            price_per_mwh: row.parse_next()?,
        },
        cancellation_height: None,
    })
}
