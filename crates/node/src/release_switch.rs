//! Replaces a running node's process once its epoch has another release.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use hinterland_api::Api;
use hinterland_types::{Chain, Height, Release, RulesVersion};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::NodeError;
use crate::inbox::Inbox;
use crate::releases::{
    Predecessor, ReleaseDirectory, is_release_undone, store_data_release, undo_release,
};

/// How long a node waits for the last block of the old release. It otherwise fetches that afterwards.
const LAST_BLOCK_TIMEOUT: Duration = Duration::from_millis(500);
/// How long it then waits for that block's checkpoint, without which the next start replays blocks.
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(5);
/// The least time for the epoch proof to reach the peers, and for the last block to reach the feeds.
const FLUSH_TIME: Duration = Duration::from_millis(100);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct ReleaseSwitch {
    pub api: Api,
    pub inbox: Inbox,
    pub releases: ReleaseDirectory,
    pub data_directory: PathBuf,
    /// The latest epoch whose proof is durable.
    pub stored_chain: watch::Receiver<Arc<Chain>>,
    /// The height of the latest checkpoint that has ended a release.
    pub checkpoint_height: watch::Receiver<Height>,
}

impl ReleaseSwitch {
    /// Runs on the protocol's thread, so that the next process inherits the normal priority. It needs no
    /// shutdown, because a process may end at any time without loss.
    pub async fn follow_releases(self) {
        let mut stored_chain = self.stored_chain.clone();
        loop {
            let chain = stored_chain.borrow_and_update().clone();
            let act = async {
                match chain.release() {
                    Some(Release::OWN) => self.mark_data(&chain).await,
                    release => self.switch_release(&chain, release).await,
                }
                std::future::pending().await
            };
            tokio::select! {
                result = stored_chain.changed() => if result.is_err() { return },
                () = act => {}
            }
        }
    }

    /// Until the release has a final block, a restore can return to the previous one.
    async fn mark_data(&self, chain: &Chain) {
        let earlier_epochs =
            chain.iter_epochs().rev().take_while(|c| c.release() == chain.release());
        let first_epoch = earlier_epochs.last().expect("the epoch of chain is among them");
        self.api.wait_for_height(first_epoch.start_block().height.next()).await;
        self.store_marker(true).await;
    }

    /// A new chain, and one whose nodes have restarted together, reach this binary's rules without a release.
    async fn mark_data_without_release(&self) {
        let mut height = Height(1);
        loop {
            let view = self.api.wait_for_height(height).await;
            if view.rules_version() == RulesVersion::LATEST {
                break;
            }
            height = view.block().height.next();
        }
        self.store_marker(false).await;
    }

    async fn store_marker(&self, is_scheduled: bool) {
        let directory = self.data_directory.clone();
        if let Ok(Err(cause)) =
            tokio::task::spawn_blocking(move || store_data_release(&directory, is_scheduled)).await
        {
            self.inbox.push_failure(NodeError::File { path: self.data_directory.clone(), cause });
        }
    }

    async fn switch_release(&self, chain: &Chain, release: Option<Release>) {
        if Predecessor::find().is_some() && is_release_undone(&self.data_directory, chain) {
            return self.inbox.push_failure(undo_release(&self.data_directory));
        }
        let Some(release) = release else { return self.mark_data_without_release().await };
        let last_height = chain.start_block().height;
        tracing::info!(%release, %last_height, "switching to the release of the epoch");
        if timeout(LAST_BLOCK_TIMEOUT, self.api.wait_for_height(last_height)).await.is_ok() {
            let mut checkpoint_height = self.checkpoint_height.clone();
            let checkpoint = checkpoint_height.wait_for(|&height| height >= last_height);
            let _ = tokio::join!(
                async { timeout(CHECKPOINT_TIMEOUT, checkpoint).await.is_ok() },
                sleep(FLUSH_TIME)
            );
        }
        let mut has_logged = false;
        loop {
            if let Err(error) = self.releases.execute_binary(release, Predecessor::Running) {
                return self.inbox.push_failure(error);
            }
            if !std::mem::replace(&mut has_logged, true) {
                let path = self.releases.get_binary_path(release);
                tracing::error!(%release, path = %path.display(), "the node signs nothing until the release is staged");
            }
            sleep(RETRY_INTERVAL).await;
        }
    }
}
