//! The statements on the mirror's tables. Each change moves the cursor in the same transaction.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hinterland_api_types::FeedCursor;
use hinterland_types::{
    Amount, ChainId, DateTime, Height, Name, ProvenResult, Quantity, ResultLocation, Trade, TradeId,
};
use serde::Serialize;
use utoipa::ToSchema;

use super::database::{Database, TextRow};
use super::entries::{CashEntry, Delivery, Sums};
use super::rows::Column::{Decimal, Plain};
use super::rows::{Rows, Table, Writes};
use super::source::MirroredBlock;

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
    height: Height,
    leaf_index: u32,
    block_time: DateTime,
    /// `settled`, `credit_rejected`, `expired` or `withdrawn`.
    result: String,
    submitter: Name,
    trade: Trade,
    /// The block in which the operators have cancelled a settled trade.
    cancellation_height: Option<Height>,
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

/// Returns the transaction that appends `blocks`, which follow `cursor`.
pub fn create_append(cursor: FeedCursor, blocks: &[MirroredBlock]) -> Writes {
    let [mut block_rows, mut results, mut cancellations, mut entries] = BLOCK_TABLES.map(Rows::new);
    let mut sums = Sums::default();
    for block in blocks.iter().filter(|block| block.count_rows() > 0) {
        // With a fixed number of decimals, the order of the texts is that of the times.
        let time = jiff::Timestamp::UNIX_EPOCH + Duration::from_millis(block.block_time.0);
        let (height, time) = (&block.cursor.height, &format!("{time:.3}"));
        block_rows.push_row(&[height, time, &block.cursor]);
        for ProvenResult { leaf_index, outcome, submitter, trade, .. } in &block.results {
            results.push_row(&[
                height,
                leaf_index,
                time,
                outcome,
                submitter,
                &trade.trade_id,
                &trade.buyer,
                &trade.seller,
                &trade.zone,
                &trade.delivery_start,
                &trade.duration_min,
                &trade.quantity_mwh,
                &trade.price_per_mwh,
            ]);
        }
        for &ResultLocation { height: result_height, leaf_index } in &block.cancellations {
            cancellations.push_row(&[&result_height, &leaf_index, height]);
        }
        for (index, entry) in block.entries.iter().enumerate() {
            let CashEntry { participant, kind, amount, reference, trade_side } = entry;
            sums.add_entry(*participant, *amount, trade_side.map(|(_, delivery)| delivery));
            match trade_side {
                None => {
                    entries.push_row(&[height, &index, time, participant, kind, amount, reference])
                }
                Some((counterparty, delivery)) => entries.push_row(&[
                    height,
                    &index,
                    time,
                    participant,
                    kind,
                    amount,
                    reference,
                    counterparty,
                    &delivery.zone,
                    &delivery.delivery_start,
                    &delivery.duration_min,
                    &delivery.quantity_mwh,
                ]),
            }
        }
    }
    Writes {
        cursor_update: format_cursor_update(cursor, blocks.last().map_or(cursor, |b| b.cursor)),
        deletions: Vec::new(),
        rows: [block_rows, results, cancellations, entries]
            .into_iter()
            .chain(create_sum_rows(&sums))
            .collect(),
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
        let reversed_delivery = match row.parse_optional()? {
            None => None,
            Some(zone) => Some(Delivery {
                zone,
                delivery_start: row.parse_next()?,
                duration_min: row.parse_next()?,
                quantity_mwh: Quantity(-row.parse_next::<Quantity>()?.0),
            }),
        };
        sums.add_entry(participant, Amount(-units), reversed_delivery);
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
    let cancellation_height = Plain(
        "(SELECT cancellations.height FROM cancellations \
         WHERE result_height = results.height AND cancellations.leaf_index = results.leaf_index)",
    );
    let columns = [RESULTS.columns, &[cancellation_height]].concat();
    let rows = database.select_rows(&columns, &source, &parameters).await?;
    rows.into_iter().map(parse_result).collect()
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
        cancellation_height: row.parse_optional()?.map(Height),
    })
}
