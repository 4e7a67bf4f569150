//! Copies the verified feed into SQL tables, exactly once. An outage of the database delays only this.
//!
//! `source` reads the blocks, `tables` turns them and their `sums` into `rows`,
//! and `database` passes those to `sqlite` or `postgresql`.

mod database;
mod postgresql;
mod postgresql_server;
mod principals;
mod rows;
mod source;
mod sqlite;
mod sums;
mod tables;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use hinterland_api_types::FeedCursor;
use hinterland_client::ChainReader;
use hinterland_types::{Height, Name, ResultLocation, TradeId};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::block_in_place;
use utoipa::ToSchema;

use self::database::Database;
pub use self::database::DatabaseLocation;
pub use self::postgresql_server::PostgresqlServer;
use self::principals::PrincipalCancellations;
use self::rows::Writes;
pub use self::source::Scope;
use self::tables::ForeignDatabase;
pub use self::tables::ResultRow;
use crate::restore::is_block_kept;

const RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_READ_CONNECTIONS: usize = 4;
const READ_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Debug, Default, Clone, Serialize, ToSchema)]
pub struct MirrorStatus {
    /// The SQL tables hold the blocks up to this height. Null until the database has answered, and after an error of it.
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
    read_permits: Arc<Semaphore>,
}

impl Mirror {
    pub fn new(
        location: DatabaseLocation,
        reader: ChainReader,
        member: Name,
        scope: Scope,
    ) -> Self {
        let read_permits = Arc::new(Semaphore::new(MAX_READ_CONNECTIONS));
        Self { location, reader, member, scope, status: Mutex::default(), read_permits }
    }

    pub fn get_status(&self) -> MirrorStatus {
        self.status.lock().clone()
    }

    /// Returns the results, and the height of the tables that hold them.
    pub async fn list_results(
        self: &Arc<Self>,
        trade_id: Option<TradeId>,
        max_count: u32,
    ) -> Result<(Vec<ResultRow>, Height)> {
        self.read_snapshot(move |database| {
            async move { tables::list_results(database, trade_id.as_ref(), max_count).await }
                .boxed()
        })
        .await
    }

    pub async fn list_cancellations(self: &Arc<Self>) -> Result<Vec<(ResultLocation, Height)>> {
        Ok(self.read_snapshot(|database| tables::list_cancellations(database).boxed()).await?.0)
    }

    /// Returns the result of `read`, and the height of the state that it has seen.
    async fn read_snapshot<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl FnOnce(&mut Database) -> BoxFuture<'_, Result<T>> + Send + 'static,
    ) -> Result<(T, Height)> {
        let run_read = async {
            let (permit, mirror) = (self.read_permits.clone().acquire_owned().await?, self.clone());
            // The server continues a query whose caller has gone, so a task holds the permit until it ends.
            let query = tokio::spawn(async move {
                let _permit = permit;
                let mut database = mirror.location.open_snapshot().await?;
                let cursor =
                    tables::read_cursor(&mut database, mirror.reader.chain().id(), mirror.member)
                        .await?;
                anyhow::Ok((read(&mut database).await?, cursor))
            });
            query.await?
        };
        let result = tokio::time::timeout(READ_TIMEOUT, run_read).await;
        let (value, cursor) = result.context("the database does not answer")??;
        ensure!(
            self.is_cursor_kept(cursor).await?,
            "the SQL tables still hold blocks that a restore has abandoned"
        );
        Ok((value, cursor.height))
    }

    async fn is_cursor_kept(&self, cursor: FeedCursor) -> Result<bool> {
        // Without a restore, another block at this height is a fork, which only the operators resolve.
        let has_restore = self.reader.chain().iter_restores().next().is_some();
        Ok(!has_restore || is_block_kept(&self.reader, cursor).await?)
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
        // The database may have been replaced.
        self.status.lock().height = None;
        let mut database = self.location.connect().await?;
        let cursor =
            tables::open_tables(&mut database, self.reader.chain().id(), self.member).await?;
        self.status.lock().height = Some(cursor.height);
        let cursor = self.undo_abandoned_blocks(&mut database, cursor).await?;
        let has_foreign_trade = match self.scope {
            Scope::Participant(name) => tables::has_foreign_trade(&mut database, name).await?,
            Scope::AllParticipants => false,
        };
        let cancellations = PrincipalCancellations::new(has_foreign_trade);
        // One step is written while the next is read.
        let (sender, mut steps) = mpsc::channel(1);
        let mut reads = tokio::task::JoinSet::new();
        reads.spawn(read_steps(self.reader.clone(), self.scope, cursor, cancellations, sender));
        while let Some((writes, height)) = steps.recv().await {
            database
                .apply_writes(&writes)
                .await
                .inspect_err(|_| self.status.lock().height = None)?;
            *self.status.lock() = MirrorStatus { height: Some(height), error: None };
        }
        reads.join_next().await.expect("the task has been spawned")?
    }

    async fn undo_abandoned_blocks(
        &self,
        database: &mut Database,
        mut cursor: FeedCursor,
    ) -> Result<FeedCursor> {
        let start_height = cursor.height;
        while !self.is_cursor_kept(cursor).await? {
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
    mut cancellations: PrincipalCancellations,
    steps: mpsc::Sender<(Writes, Height)>,
) -> Result<Infallible> {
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
