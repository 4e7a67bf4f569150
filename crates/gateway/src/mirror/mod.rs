//! Copies the verified feed into SQL tables, exactly once. An outage of the database delays only this.
//!
//! `source` reads the blocks, `tables` turns them and their `sums` into `rows`,
//! and `database` passes those to `sqlite` or `postgresql`.

mod database;
mod postgresql;
mod principals;
mod rows;
mod source;
mod sqlite;
mod sums;
mod tables;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use hinterland_api_types::FeedCursor;
use hinterland_client::ChainReader;
use hinterland_types::{Height, Name, ResultLocation, TradeId};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::mpsc;
use tokio::task::block_in_place;
use utoipa::ToSchema;

use self::database::Database;
pub use self::database::DatabaseLocation;
pub use self::postgresql::PostgresqlServer;
use self::principals::PrincipalCancellations;
use self::rows::Writes;
pub use self::source::Scope;
use self::tables::ForeignDatabase;
pub use self::tables::ResultRow;
use crate::restore::is_block_kept;

const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Debug, Default, Clone, Serialize, ToSchema)]
pub struct MirrorStatus {
    /// The SQL tables hold the blocks up to this height. Null until the database has answered.
    pub height: Option<Height>,
    /// Why the tables do not advance. The gateway keeps trying.
    error: Option<String>,
}

pub struct Mirror {
    location: DatabaseLocation,
    reader: ChainReader,
    member: Name,
    scope: Scope,
    status: Mutex<MirrorStatus>,
}

impl Mirror {
    pub fn new(
        location: DatabaseLocation,
        reader: ChainReader,
        member: Name,
        scope: Scope,
    ) -> Self {
        Self { location, reader, member, scope, status: Mutex::default() }
    }

    pub fn get_status(&self) -> MirrorStatus {
        self.status.lock().clone()
    }

    pub async fn list_results(
        &self,
        trade_id: Option<&TradeId>,
        max_count: u32,
    ) -> Result<Vec<ResultRow>> {
        tables::list_results(&mut self.location.connect().await?, trade_id, max_count).await
    }

    pub async fn list_cancellations(&self) -> Result<Vec<(ResultLocation, Height)>> {
        tables::list_cancellations(&mut self.location.connect().await?).await
    }

    /// After each failure, continues from the database's own cursor, so that a commit of unknown
    /// outcome does no harm. Returns only if the database is another member's.
    pub async fn run(self: Arc<Self>) -> anyhow::Error {
        loop {
            let Err(error) = self.follow_feed().await;
            if error.is::<ForeignDatabase>() {
                return error;
            }
            let message = format!("{error:#}");
            if self.status.lock().error.replace(message.clone()).as_ref() != Some(&message) {
                tracing::warn!("the SQL tables do not advance: {message}");
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    async fn follow_feed(&self) -> Result<Infallible> {
        let mut database = self.location.connect().await?;
        let cursor =
            tables::open_tables(&mut database, self.reader.chain().id(), self.member).await?;
        self.status.lock().height = Some(cursor.height);
        let cursor = self.undo_abandoned_blocks(&mut database, cursor).await?;
        // One step is written while the next is read.
        let (sender, mut steps) = mpsc::channel(1);
        let mut reads = tokio::task::JoinSet::new();
        reads.spawn(read_steps(self.reader.clone(), self.scope, cursor, sender));
        while let Some((writes, height)) = steps.recv().await {
            database.apply_writes(&writes).await?;
            *self.status.lock() = MirrorStatus { height: Some(height), error: None };
        }
        reads.join_next().await.expect("the task has been spawned")?
    }

    async fn undo_abandoned_blocks(
        &self,
        database: &mut Database,
        mut cursor: FeedCursor,
    ) -> Result<FeedCursor> {
        // Without a restore, another block at this height is a fork, which only the operators resolve.
        if self.reader.chain().iter_restores().next().is_none() {
            return Ok(cursor);
        }
        let start_height = cursor.height;
        while !is_block_kept(&self.reader, cursor).await? {
            cursor = tables::undo_block(database, cursor).await?;
            self.status.lock().height = Some(cursor.height);
        }
        if cursor.height < start_height {
            let height = cursor.height;
            tracing::warn!("after a restore, the SQL tables have returned to height {height}");
        }
        Ok(cursor)
    }
}

async fn read_steps(
    reader: ChainReader,
    scope: Scope,
    mut cursor: FeedCursor,
    steps: mpsc::Sender<(Writes, Height)>,
) -> Result<Infallible> {
    let mut cancellations = PrincipalCancellations::default();
    loop {
        let permit = steps.reserve().await?;
        let append = source::read_page(&reader, scope, cursor, &mut cancellations).await?;
        let has_blocks = std::mem::replace(&mut cursor, append.end) != append.end;
        if has_blocks {
            permit.send((block_in_place(|| append.into_writes()), cursor.height));
        }
        if !has_blocks || cursor.height >= reader.get_verified_height() {
            reader.wait_for_height(cursor.height.next()).await;
        }
    }
}
