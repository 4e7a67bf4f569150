//! Follows the protocol from epoch to epoch: the stored proofs, the keys and the peers.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hinterland_api::Api;
use hinterland_api::NodeHandle;
use hinterland_consensus::Event;
use hinterland_network::{Network, fetch_epoch_proof};
use hinterland_storage::{StorageError, store_epochs};
use hinterland_types::{
    Chain, EpochRegistry, Height, NodeId, NodeKeys, Parameters, Settings, Timestamp,
};
use rand::seq::IteratorRandom;
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use crate::handle::SharedHandle;
use crate::inbox::Inbox;
use crate::key_rotation::KeyFiles;
use crate::storage::{Write, WriteQueue};

/// How often a node that lacks its keys looks for them.
const KEY_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The interval between polls, in units of the network delay δ: 100 ms by default.
const POLL_INTERVAL_FACTOR: u32 = 2;
/// For how many δ a block may be overdue before a member suspects that it has missed a change.
const POLL_DELAY_FACTOR: u32 = 10;

/// What the storage thread does when an epoch starts.
#[derive(Clone)]
pub(crate) struct EpochWrite {
    pub chain: Arc<Chain>,
    pub data_directory: PathBuf,
    pub key_files: KeyFiles,
}

impl EpochWrite {
    /// The old keys may be needed until the proof is durable.
    pub fn store_epoch(&self) -> Result<(), StorageError> {
        store_epochs(&self.data_directory, &self.chain)?;
        self.key_files.erase_retired_keys(&self.chain);
        Ok(())
    }
}

pub(crate) struct EpochFollower {
    pub current: EpochWrite,
    /// Shows the epoch to the API, the repairer and the poller.
    pub registry: EpochRegistry,
    pub keys: NodeKeys,
    pub network: Arc<Network>,
    pub writes: WriteQueue,
    pub inbox: Inbox,
    /// Whether the nodes that left when the epoch started are still peers.
    pub keeps_departing: bool,
    /// Set while the node lacks its keys of the epoch.
    pub key_lookup: Option<KeyLookup>,
}

pub(crate) enum KeyLookup {
    /// Another thread reads the key files, so that a slow disk does not block the protocol loop.
    Reading(oneshot::Receiver<Option<NodeKeys>>),
    RetryAt(Instant),
}

impl EpochFollower {
    pub fn enter_epoch(&mut self, chain: Arc<Chain>) {
        let is_member = chain.get_node(self.current.key_files.node).is_some();
        tracing::info!(epoch = %chain.epoch(), is_member, "entered an epoch");
        self.registry.advance_to(chain.clone());
        self.current.chain = chain;
        self.key_lookup = self.start_key_lookup();
        self.writes.push_write(Write::Epoch(self.current.clone()));
        self.connect_peers(true);
    }

    /// Departing nodes serve data until the epoch has finalized a block, and may read none after.
    pub fn advance(&mut self, known_height: Height) {
        if self.keeps_departing && known_height > self.current.chain.start_block().height {
            self.connect_peers(false);
        }
        if let Some(keys) = self.poll_key_lookup() {
            self.inbox.push_event(Event::KeysLoaded(Box::new(keys.clone())));
            self.keys = keys;
            self.writes.push_write(Write::Epoch(self.current.clone()));
            self.connect_peers(self.keeps_departing);
        }
    }

    /// Applies `network_delay_ms` to the timeouts of later connections.
    pub fn adopt_network_delay(&mut self, settings: &Settings) {
        if let Some(chain) = self.current.chain.adopt_network_delay(settings) {
            tracing::info!(settings.network_delay_ms, "adopted a network delay");
            self.current.chain = chain.into();
            self.connect_peers(self.keeps_departing);
        }
    }

    pub fn connect_peers(&mut self, keeps_departing: bool) {
        self.keeps_departing = keeps_departing;
        let (chain, network_key) = (self.current.chain.clone(), self.keys.network_key.clone());
        self.network.set_epoch(chain, network_key, keeps_departing);
    }

    /// Returns `None` if the node needs no other keys.
    fn start_key_lookup(&self) -> Option<KeyLookup> {
        let EpochWrite { chain, key_files, .. } = self.current.clone();
        if chain.get_node(key_files.node).is_none() || key_files.are_listed(&chain, &self.keys) {
            return None;
        }
        let inbox = self.inbox.clone();
        let (sender, receiver) = oneshot::channel();
        tokio::task::spawn_blocking(move || {
            if sender.send(key_files.find_keys(&chain)).is_ok() {
                inbox.push_event(Event::Tick);
            }
        });
        Some(KeyLookup::Reading(receiver))
    }

    fn poll_key_lookup(&mut self) -> Option<NodeKeys> {
        match self.key_lookup.as_mut()? {
            KeyLookup::Reading(receiver) => {
                let keys = receiver.try_recv().ok()?;
                self.key_lookup = keys.is_none().then(|| {
                    let epoch = self.current.chain.epoch();
                    tracing::warn!(%epoch, "no key file holds the node's keys of the epoch");
                    KeyLookup::RetryAt(Instant::now() + KEY_CHECK_INTERVAL)
                });
                keys
            }
            KeyLookup::RetryAt(retry_at) => {
                if *retry_at <= Instant::now() {
                    self.key_lookup = self.start_key_lookup();
                }
                None
            }
        }
    }
}

/// Asks random nodes for the next epoch proof while this node is no member or sees no new block. It
/// may have no authenticated peer then, because it or they have joined or changed keys.
pub(crate) async fn poll_epoch_proofs(
    registry: EpochRegistry,
    node: NodeId,
    handle: Arc<SharedHandle>,
    api: Api,
    inbox: Inbox,
) {
    let mut queries = JoinSet::new();
    let mut progress = (Height(0), Instant::now());
    loop {
        let network_delay = api
            .get_directory()
            .settings()
            .network_delay()
            .max(Parameters::default().network_delay());
        tokio::time::sleep(network_delay * POLL_INTERVAL_FACTOR).await;
        while queries.try_join_next().is_some() {}
        let (chain, status) = (registry.get_chain(), handle.get_status());
        let has_progressed = status.known_height != progress.0 && status.state.may_answer_reads();
        if has_progressed || Timestamp::now() < chain.genesis().genesis_time_ms {
            progress = (status.known_height, Instant::now());
        }
        let timeout = chain.parameters().block_interval() + network_delay * POLL_DELAY_FACTOR;
        let is_overdue = progress.1.elapsed() > timeout;
        if !is_overdue && chain.get_node(node).is_some() {
            continue;
        }
        let Some(address) = select_other_address(&chain, node) else { continue };
        let inbox = inbox.clone();
        queries.spawn(async move {
            if let Ok(Some(proof)) = fetch_epoch_proof(&address, &chain).await {
                inbox.push_event(Event::EpochProofFetched(proof));
            }
        });
    }
}

/// Returns the address of a random node other than `node`.
pub(crate) fn select_other_address(chain: &Chain, node: NodeId) -> Option<String> {
    let others = chain.nodes().iter().filter(|&(id, _)| id != node);
    others.choose(&mut rand::rng()).map(|(_, other)| other.address.clone())
}
