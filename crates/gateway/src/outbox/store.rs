//! The outbox's SQLite file.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use hinterland_api_types::FeedCursor;
use hinterland_types::{
    Chain, DateTime, Height, Intent, Name, ProvenResults, Receipt, Slot, Timestamp, Trade, TradeId,
    TradeIdentity, encode,
};
use rusqlite::types::FromSqlError;
use rusqlite::{Connection, OptionalExtension, Row, params};

use super::reopening::Reopening;
use super::sequencer::Change;
use super::submission::{RequestOptions, Status, Submission, SubmissionId};
use crate::sqlite::{Text, open_database};

refinery::embed_migrations!("migrations/outbox");

/// A receipt is cut from a verified proof, so this bounds the work for one.
const MAX_PROOF_RESULTS: usize = 1_000;
const INTENT_NAMES: [(Intent, &str); 3] =
    [(Intent::Confirm, "confirm"), (Intent::Replace, "replace"), (Intent::Withdraw, "withdraw")];
const SELECT: &str = "SELECT id, status, height, intent, trade, accepted_at_ms, allow_id_reuse, \
                      idempotency_key, leaf_index, was_executed, first_expiry, recorded_height \
                      FROM submissions";

pub struct Store(Connection);

impl Store {
    /// Creates or migrates the file, which must belong to `member` on `chain`.
    pub fn open_for_writing(path: &Path, chain: &Chain, member: Name) -> Result<Self> {
        let mut connection = open_database(path)?;
        // In WAL mode, only `FULL` syncs each commit. macOS needs `fullfsync` to flush the drive.
        connection.execute_batch("PRAGMA synchronous = FULL; PRAGMA fullfsync = ON")?;
        // A killed process may have left a commit that is visible and not synced. A repeated request
        // would acknowledge it.
        connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)")?;
        migrations::runner().set_grouped(true).run(&mut connection)?;
        let expected = (chain.id().to_string(), member.to_string());
        let insert = "INSERT INTO owner SELECT ?, ? WHERE NOT EXISTS (SELECT * FROM owner)";
        connection.execute(insert, expected.clone())?;
        let owner: (String, String) =
            connection.query_one("SELECT chain_id, member FROM owner", (), |row| row.try_into())?;
        ensure!(owner == expected, "it belongs to {} on chain {}", owner.1, owner.0);
        Ok(Self(connection))
    }

    pub fn open_for_reading(path: &Path) -> Result<Self> {
        open_database(path).map(Self)
    }

    pub fn begin_transaction(&self) -> Result<()> {
        Ok(self.0.execute_batch("BEGIN IMMEDIATE")?)
    }

    /// Returns once the transaction is durable.
    pub fn commit_transaction(&self) -> Result<()> {
        Ok(self.0.execute_batch("COMMIT")?)
    }

    pub fn insert_submission(
        &self,
        trade: Trade,
        intent: Intent,
        options: RequestOptions,
        first_expiry: Slot,
    ) -> Result<Submission> {
        let accepted_at = Timestamp::now();
        let intent_name = INTENT_NAMES.iter().find(|(other, _)| *other == intent).map(|i| i.1);
        let mut statement = self.0.prepare_cached(
            "INSERT INTO submissions (identity_hash, trade, intent, allow_id_reuse, \
             idempotency_key, accepted_at_ms, first_expiry, status) \
             VALUES (?, ?, ?, ?, ?, ?, ?, 'accepted')",
        )?;
        let id = statement.insert(params![
            hash_identity(&trade.to_identity()),
            encode(&trade),
            intent_name,
            options.allow_id_reuse,
            options.idempotency_key,
            accepted_at.0 as i64,
            first_expiry.0 as i64,
        ])?;
        let (status, accepted_at) = (Status::Accepted, DateTime(accepted_at));
        Ok(Submission {
            id: id as u64,
            status,
            height: None,
            leaf_index: None,
            was_executed: false,
            recorded_height: None,
            intent,
            trade,
            accepted_at,
            first_expiry,
            options,
        })
    }

    /// Stores `changes`, which follow from the blocks up to `verified_height` of `chain`.
    pub fn record_changes(
        &self,
        changes: &[Change],
        chain: &Chain,
        verified_height: Height,
    ) -> Result<()> {
        if changes.is_empty() {
            return Ok(());
        }
        let cursor = FeedCursor::for_block(chain, verified_height, None);
        let insert = "INSERT OR IGNORE INTO blocks VALUES (?, ?)";
        self.0.prepare_cached(insert)?.execute((cursor.height.0 as i64, cursor.to_string()))?;
        let proof_ids = self.insert_proofs(changes, chain)?;
        let mut statement = self.0.prepare_cached(
            "UPDATE submissions SET status = ?2, \
             was_executed = was_executed OR ?2 = 'pending' OR ?6 IS NOT NULL, \
             recorded_height = ?3, height = ?4, leaf_index = ?5, proof_id = ?6, \
             trade = coalesce(?7, trade) WHERE id = ?1",
        )?;
        for (change @ Change { id, status, trade, .. }, proof_id) in changes.iter().zip(proof_ids) {
            let location = change.find_location();
            statement.execute(params![
                *id as i64,
                status.to_string(),
                verified_height.0 as i64,
                location.map(|location| location.height().0 as i64),
                location.map(|location| location.leaf_index),
                proof_id,
                trade.as_deref().map(encode),
            ])?;
        }
        Ok(())
    }

    /// Returns the `proof_id` of each of `changes`.
    fn insert_proofs(&self, changes: &[Change], chain: &Chain) -> Result<Vec<Option<i64>>> {
        let mut groups = BTreeMap::new();
        for (change_index, change) in changes.iter().enumerate() {
            let Some((block, index)) = change.result.as_ref().map(|r| r.get_source()) else {
                continue;
            };
            let group = groups.entry(Arc::as_ptr(block)).or_insert_with(|| (block, Vec::new()));
            group.1.push((change_index, index));
        }
        let mut proof_ids = vec![None; changes.len()];
        for (block, indexes) in groups.into_values() {
            let cursor =
                FeedCursor::for_block(chain, block.header().height, Some(block.block_id()));
            let insert = "INSERT OR REPLACE INTO blocks VALUES (?, ?)";
            self.0.prepare_cached(insert)?.execute((cursor.height.0 as i64, cursor.to_string()))?;
            for chunk in indexes.chunks(MAX_PROOF_RESULTS) {
                let proof = block.select_results(chunk.iter().map(|&(_, index)| index).collect());
                let insert = "INSERT INTO proofs (content) VALUES (?)";
                let proof_id = self.0.prepare_cached(insert)?.insert([encode(&proof)])?;
                chunk.iter().for_each(|&(index, _)| proof_ids[index] = Some(proof_id));
            }
        }
        Ok(proof_ids)
    }

    /// Returns the cursor of the highest block below `end_height` on which a status depends.
    pub fn find_cursor_below(&self, end_height: Height) -> Result<Option<FeedCursor>> {
        let query = "SELECT cursor FROM blocks WHERE height < ? ORDER BY height DESC LIMIT 1";
        let end_height = i64::try_from(end_height.0).unwrap_or(i64::MAX);
        let cursor = self.0.query_one(query, [end_height], |row| row.get(0)).optional()?;
        Ok(cursor.map(|Text(cursor)| cursor))
    }

    /// Selects the submissions whose status depends on a block above `height`.
    pub fn plan_reopening(&self, height: Height) -> Result<Reopening> {
        let mut statement = self.0.prepare(&format!(
            "{SELECT} WHERE status = 'pending' OR (status <> 'accepted' \
             AND coalesce(height, recorded_height) > ?) ORDER BY identity_hash"
        ))?;
        let (mut reopening, mut previous) = (Reopening::default(), None);
        for row in statement.query_map([height.0 as i64], read_submission)? {
            let identity = row?.trade.to_identity();
            if previous.as_ref() != Some(&identity) {
                reopening.add_history(&self.list_history(&identity)?, height);
                previous = Some(identity);
            }
        }
        Ok(reopening)
    }

    /// Applies `reopening`, and forgets the blocks above `height`.
    pub fn reopen_submissions(&self, reopening: Reopening, height: Height) -> Result<()> {
        self.begin_transaction()?;
        for (trade, first_expiry) in reopening.withdrawals {
            self.insert_submission(trade, Intent::Withdraw, Default::default(), first_expiry)?;
        }
        let mut statement = self.0.prepare(
            "UPDATE submissions \
             SET status = 'accepted', height = NULL, leaf_index = NULL, proof_id = NULL WHERE id = ?",
        )?;
        for id in reopening.ids {
            statement.execute([id as i64])?;
        }
        self.0.execute("DELETE FROM blocks WHERE height > ?", [height.0 as i64])?;
        self.commit_transaction()
    }

    pub fn visit_open_submissions(
        &self,
        mut visit: impl FnMut(Submission) -> Result<()>,
    ) -> Result<()> {
        let mut statement = self.0.prepare(&format!(
            "{SELECT} INDEXED BY unsettled_submissions \
             WHERE status <> 'settled' AND status IN ('accepted', 'pending') ORDER BY id"
        ))?;
        statement.query_map((), read_submission)?.try_for_each(|row| visit(row?))
    }

    pub fn find_submission(&self, id: SubmissionId) -> Result<Option<Submission>> {
        let mut statement = self.0.prepare_cached(&format!("{SELECT} WHERE id = ?"))?;
        Ok(statement.query_one([id as i64], read_submission).optional()?)
    }

    /// Lists the submissions of `identity` in order.
    pub fn list_history(&self, identity: &TradeIdentity) -> Result<Vec<Submission>> {
        let query = format!("{SELECT} WHERE identity_hash = ? ORDER BY id");
        let mut statement = self.0.prepare_cached(&query)?;
        let rows = statement.query_map([hash_identity(identity)], read_submission)?;
        let mut history = rows.collect::<Result<Vec<_>, _>>()?;
        history.retain(|submission| submission.trade.to_identity() == *identity);
        Ok(history)
    }

    pub fn list_submissions(
        &self,
        after_id: SubmissionId,
        status: Option<Status>,
        unsettled_trade_id: Option<&TradeId>,
        max_count: u32,
    ) -> Result<Vec<Submission>> {
        let condition = match status {
            None => String::new(),
            Some(Status::Settled) => "AND status = 'settled'".into(),
            // SQLite uses a partial index only for a query that repeats its condition.
            Some(status) => format!("AND status <> 'settled' AND status = '{status}'"),
        };
        // The encoding of a trade starts with that of its id.
        let (source, id_condition) = match unsettled_trade_id {
            None => ("", ""),
            Some(_) => (
                "INDEXED BY unsettled_submissions",
                "AND status <> 'settled' AND substr(trade, 1, length(?2)) = ?2",
            ),
        };
        let query = format!(
            "{SELECT} {source} WHERE id > ?1 {condition} {id_condition} ORDER BY id LIMIT ?3"
        );
        let mut statement = self.0.prepare_cached(&query)?;
        let after_id = i64::try_from(after_id).unwrap_or(i64::MAX);
        Ok(statement
            .query_map((after_id, unsettled_trade_id.map(encode), max_count), read_submission)?
            .collect::<Result<_, _>>()?)
    }

    /// Verifies the stored proof of a final result against `chain`.
    pub fn find_receipt(&self, id: SubmissionId, chain: &Chain) -> Result<Option<Receipt>> {
        let query = "SELECT leaf_index, content FROM submissions \
                     JOIN proofs ON proofs.id = proof_id WHERE submissions.id = ?";
        let row = self.0.query_one(query, [id as i64], |row| <(u32, Vec<u8>)>::try_from(row));
        let Some((leaf_index, content)) = row.optional()? else { return Ok(None) };
        let block = borsh::from_slice::<ProvenResults>(&content)?.verify(chain)?;
        let index = block.results().iter().position(|result| result.leaf_index == leaf_index);
        let index = index.with_context(|| format!("the proof lacks leaf_index {leaf_index}"))?;
        Ok(Some(block.create_receipt(index)))
    }
}

fn hash_identity(identity: &TradeIdentity) -> i64 {
    identity.compute_digest().0 as i64
}

fn read_submission(row: &Row) -> rusqlite::Result<Submission> {
    let intent_name = row.get_ref(3)?.as_str()?;
    let intent = INTENT_NAMES.iter().find(|(_, name)| *name == intent_name);
    Ok(Submission {
        id: row.get::<_, i64>(0)? as u64,
        status: row.get::<_, Text<_>>(1)?.0,
        height: row.get::<_, Option<i64>>(2)?.map(|height| Height(height as u64)),
        leaf_index: row.get(8)?,
        was_executed: row.get(9)?,
        recorded_height: row.get::<_, Option<i64>>(11)?.map(|height| Height(height as u64)),
        first_expiry: Slot(row.get::<_, i64>(10)? as u64),
        intent: intent.ok_or(FromSqlError::InvalidType)?.0,
        trade: borsh::from_slice(row.get_ref(4)?.as_blob()?).map_err(FromSqlError::other)?,
        accepted_at: DateTime(Timestamp(row.get::<_, i64>(5)? as u64)),
        options: RequestOptions { allow_id_reuse: row.get(6)?, idempotency_key: row.get(7)? },
    })
}
