//! Follows the protocol from epoch to epoch: the stored proofs, the keys and the peers.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hinterland_api::Api;
use hinterland_api::NodeHandle;
use hinterland_consensus::Event;
use hinterland_network::{Network, PeerScope, fetch_later_epochs};
use hinterland_types::{
    Chain, EpochRegistry, Height, NodeId, NodeKeys, Parameters, Settings, Timestamp,
};
use rand::seq::SliceRandom;
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use crate::epoch_files::EpochWrite;
use crate::handle::SharedHandle;
use crate::inbox::Inbox;
use crate::signing_state::SigningState;
use crate::storage::{Write, WriteQueue};

/// How often a node that lacks its keys looks for them, and a failed write of the watermark is repeated.
const KEY_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The interval between polls, in units of the network delay δ: 100 ms by default.
const POLL_INTERVAL_FACTOR: u32 = 2;
/// For how many δ a block may be overdue before a member suspects that it has missed a change.
const POLL_DELAY_FACTOR: u32 = 10;
/// The number of addresses that a starting validator asks for later proofs.
const START_QUERY_COUNT: usize = 16;

pub(crate) struct EpochFollower {
    pub current: EpochWrite,
    /// Shows the epoch to the API, the repairer and the poller.
    pub registry: EpochRegistry,
    pub network: Arc<Network>,
    pub writes: WriteQueue,
    pub peer_scope: PeerScope,
    pub watermark_retry_at: Instant,
    /// Set while the node lacks its keys of the epoch.
    pub key_lookup: Option<KeyLookup>,
}

pub(crate) enum KeyLookup {
    /// Another thread reads the key files, so that a slow disk does not block the protocol loop.
    Reading(oneshot::Receiver<Option<NodeKeys>>),
    RetryAt(Instant),
}

impl EpochFollower {
    /// Waits for pushed proofs, and meanwhile asks some known addresses.
    pub async fn wait_for_proofs(&self) {
        let EpochWrite { chain, inbox, .. } = &self.current;
        let mut queries = JoinSet::new();
        for address in shuffle_addresses(chain).into_iter().take(START_QUERY_COUNT) {
            queries.spawn(fetch_proofs(address, chain.clone(), inbox.clone()));
        }
        self.network.wait_for_pushes().await;
    }

    pub fn enter_epoch(&mut self, chain: Arc<Chain>) {
        let is_member = chain.get_node(self.current.key_files.node).is_some();
        tracing::info!(epoch = %chain.epoch(), is_member, "entered an epoch");
        self.registry.advance_to(chain.clone());
        self.current.chain = chain;
        self.key_lookup = self.start_key_lookup();
        self.writes.push_write(Write::Epoch(self.current.clone()));
        self.connect_peers(PeerScope::MembersAndFormerNodes);
    }

    pub fn stop_after_fork(&mut self, chain: Arc<Chain>, height: Height) {
        (self.current.chain, self.current.fork_height) = (chain, Some(height));
        self.writes.push_write(Write::Epoch(self.current.clone()));
    }

    pub fn poll_peers_and_keys(&mut self, published_height: Height, has_gap: bool) {
        let peer_scope = select_peer_scope(&self.current.chain, published_height, has_gap);
        if peer_scope != self.peer_scope {
            self.connect_peers(peer_scope);
        }
        if let Some(keys) = self.poll_key_lookup() {
            self.current.inbox.push_event(Event::KeysLoaded(Box::new(keys.clone())));
            self.current.keys = keys.into();
            self.writes.push_write(Write::Epoch(self.current.clone()));
            self.connect_peers(peer_scope);
        }
        if self.current.watermark.has_failed() && self.watermark_retry_at <= Instant::now() {
            self.watermark_retry_at = Instant::now() + KEY_CHECK_INTERVAL;
            self.writes.push_write(Write::Epoch(self.current.clone()));
        }
    }

    pub fn get_signing_state(&self, has_recovered: bool) -> SigningState {
        let watermark = &self.current.watermark;
        match self.key_lookup {
            Some(_) => SigningState::KeysMissing,
            None if watermark.has_failed() => SigningState::WriteFailed,
            None if watermark.is_rolled_back() && !has_recovered => SigningState::AwaitingRecovery,
            None => SigningState::Enabled,
        }
    }

    /// Applies `network_delay_ms` to the timeouts of later connections.
    pub fn adopt_network_delay(&mut self, settings: &Settings) {
        if let Some(chain) = self.current.chain.adopt_network_delay(settings) {
            tracing::info!(settings.network_delay_ms, "adopted a network delay");
            self.current.chain = chain.into();
            self.connect_peers(self.peer_scope);
        }
    }

    pub fn connect_peers(&mut self, peer_scope: PeerScope) {
        self.peer_scope = peer_scope;
        let EpochWrite { chain, keys, .. } = &self.current;
        self.network.set_epoch(chain.clone(), keys.network_key.clone(), peer_scope);
    }

    /// Returns `None` if the node needs no other keys.
    fn start_key_lookup(&self) -> Option<KeyLookup> {
        let EpochWrite { chain, keys, key_files, inbox, .. } = self.current.clone();
        if chain.get_node(key_files.node).is_none() || key_files.are_listed(&chain, &keys) {
            return None;
        }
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

/// Former nodes are peers while they may hold a block that this node lacks.
fn select_peer_scope(chain: &Chain, published_height: Height, has_gap: bool) -> PeerScope {
    if chain.start_proof().is_some() && (has_gap || published_height <= chain.start_block().height)
    {
        PeerScope::MembersAndFormerNodes
    } else {
        PeerScope::Members
    }
}

/// Asks every known address for later epoch proofs while this node is no member or sees no new block. It
/// may have no authenticated peer then, because it or they have joined or changed keys.
pub(crate) async fn poll_epoch_proofs(
    registry: EpochRegistry,
    node: NodeId,
    handle: Arc<SharedHandle>,
    api: Api,
    inbox: Inbox,
) {
    let mut queries = JoinSet::new();
    let mut addresses = AddressRotation::default();
    let mut progress = (Height(0), Instant::now());
    loop {
        let delay_ms = registry.get_chain().select_network_delay_ms(api.get_directory().settings());
        let network_delay =
            Duration::from_millis(delay_ms).max(Parameters::default().network_delay());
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
        queries.spawn(fetch_proofs(addresses.select_address(&chain), chain, inbox.clone()));
    }
}

async fn fetch_proofs(address: String, chain: Arc<Chain>, inbox: Inbox) {
    let latest = fetch_later_epochs(&address, Chain::clone(&chain)).await;
    inbox.push_epoch_proofs(&latest.list_proofs_after(chain.epoch()));
}

fn shuffle_addresses(chain: &Chain) -> Vec<String> {
    let mut addresses = BTreeSet::new();
    for epoch in chain.iter_epochs() {
        addresses.extend(epoch.nodes().iter().map(|(_, node)| node.address.clone()));
    }
    let mut addresses = Vec::from_iter(addresses);
    addresses.shuffle(&mut rand::rng());
    addresses
}

/// Cycles in random order through the addresses of the genesis file and of every known epoch. Those of
/// any one epoch may all be gone.
#[derive(Default)]
pub(crate) struct AddressRotation {
    remaining_addresses: Vec<String>,
}

impl AddressRotation {
    pub fn select_address(&mut self, chain: &Chain) -> String {
        if self.remaining_addresses.is_empty() {
            self.remaining_addresses = shuffle_addresses(chain);
        }
        self.remaining_addresses.pop().expect("every epoch has a node")
    }
}
