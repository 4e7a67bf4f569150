//! Pushes the epoch proofs to members and earlier validators that have no session with this node.
//!
//! A node that has lost its proofs may know no current address, and refuses the keys of later epochs.
//! Together with others like it, it could resume an epoch that has ended.
//!
//! The receiver sends its epoch and a nonce. The sender replies with the later proofs, and signs the
//! nonce. Proofs are public, so without that signature anyone could stop a network that has been
//! restored to an earlier epoch.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::{
    Chain, Epoch, EpochProof, NodeId, Nonce, ProofError, Role, Signable, Signature, encode,
};
use rand::seq::IteratorRandom;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{Mutex, RwLock};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::epoch_query::{MAX_PROOF_BYTES, get_query_timeout};
use crate::handshake::Endpoint;
use crate::{Handler, NetworkConfig, Peers, socket};

/// How often a member offers its proofs to each disconnected peer.
const EPOCH_PUSH_INTERVAL: Duration = Duration::from_millis(250);
/// A push takes this many one-way network delays: two to connect, the tag, the nonce and the proofs.
const PUSH_DELAY_COUNT: u32 = 5;
/// The number of pushes per interval to nodes that are no peers.
const SAMPLED_TARGET_COUNT: usize = 16;
/// It covers the default connect timeout, and bounds the lookups that wait for a name server.
const MAX_PUSHES_PER_TARGET: usize = 3;
/// The first byte of a push. That of a TLS handshake is 0x16.
const PUSH_TAG: u8 = b'P';
/// The pause after a false proof. It limits the verification of those to a tenth of a core.
const FALSE_PROOF_DELAY: Duration = Duration::from_millis(10);

#[derive(BorshSerialize)]
struct Challenge {
    receiver: NodeId,
    nonce: Nonce,
}

impl Signable for Challenge {
    const DOMAIN: &'static str = "hinterland/epoch-push";
}

/// Each is preceded by its length.
#[derive(BorshSerialize, BorshDeserialize)]
enum PushFrame {
    Proof(Arc<EpochProof>),
    /// The last frame. `sender` is a member of the epoch to which the proofs lead.
    Signature {
        sender: NodeId,
        signature: Signature,
    },
}

pub(crate) async fn push_to_disconnected_peers(peers: Arc<Peers>) {
    let mut pushes = JoinSet::new();
    let mut exchange_locks = BTreeMap::<Target, Arc<Mutex<()>>>::new();
    let mut earlier_validators = (Epoch(0), BTreeSet::new());
    loop {
        sleep(EPOCH_PUSH_INTERVAL).await;
        while pushes.try_join_next().is_some() {}
        let endpoint = peers.endpoint.borrow().clone();
        let NetworkConfig { chain, node, .. } = &endpoint.config;
        if chain.start_proof().is_none() || chain.get_node(*node).is_none() {
            continue;
        }
        if earlier_validators.0 != chain.epoch() {
            earlier_validators = (chain.epoch(), list_earlier_validators(chain));
        }
        for target in select_targets(&peers, &endpoint, &earlier_validators.1) {
            let lock = exchange_locks.entry(target.clone()).or_default().clone();
            // One reference is that of `exchange_locks`.
            if Arc::strong_count(&lock) > MAX_PUSHES_PER_TARGET + 1 {
                continue;
            }
            let config = endpoint.config.clone();
            pushes.spawn(async move {
                let push = push_proofs(&config, target, &lock);
                let _ = timeout(get_query_timeout(&config.chain), push).await;
            });
        }
    }
}

/// A node and its address.
type Target = (NodeId, String);

fn is_member(chain: &Chain, (node, address): &Target) -> bool {
    chain.get_node(*node).is_some_and(|member| member.address == *address)
}

/// Lists the validators that could resume an earlier epoch. If at most f of an epoch have left their
/// addresses, every quorum of it has an honest one that has not, so those addresses are left alone.
fn list_earlier_validators(chain: &Chain) -> BTreeSet<Target> {
    let mut targets = BTreeSet::new();
    for earlier in chain.iter_epochs().rev().skip(1) {
        let validators = earlier.nodes().get_role(Role::Validator).iter();
        let (members, former): (Vec<_>, Vec<_>) = validators
            .map(|(id, node)| (*id, node.address.clone()))
            .partition(|target| is_member(chain, target));
        targets.extend(members);
        if former.len() > earlier.fault_threshold() {
            targets.extend(former);
        }
    }
    targets
}

/// Returns the disconnected peers, and a sample of the other `earlier_validators`. A validator leaves
/// those to the other roles while it has a session with one.
fn select_targets(
    peers: &Peers,
    endpoint: &Endpoint,
    earlier_validators: &BTreeSet<Target>,
) -> Vec<Target> {
    let NetworkConfig { chain, node, .. } = &endpoint.config;
    let handles = peers.read_handles();
    let (connected, mut targets): (Vec<Target>, Vec<_>) = (endpoint.links.keys())
        .filter_map(|&peer| Some((peer, chain.get_node(peer)?.address.clone())))
        .partition(|(peer, _)| handles[peer].outbox.has_session());
    if node.role != Role::Validator || connected.iter().all(|(peer, _)| peer.role == node.role) {
        let others = earlier_validators.iter().filter(|target @ (id, _)| {
            !(is_member(chain, target) && (id == node || endpoint.links.contains_key(id)))
        });
        targets.extend(others.cloned().sample(&mut rand::rng(), SAMPLED_TARGET_COUNT));
    }
    targets
}

/// Connection attempts overlap, so that one to a host that was down delays no later one.
async fn push_proofs(
    config: &NetworkConfig,
    (receiver, address): Target,
    exchange_lock: &Mutex<()>,
) -> io::Result<()> {
    let chain = &config.chain;
    drop(exchange_lock.try_lock().map_err(io::Error::other)?);
    let mut socket = socket::connect_host(&address, chain.parameters().network_delay()).await?;
    let _guard = exchange_lock.try_lock().map_err(io::Error::other)?;
    socket.write_u8(PUSH_TAG).await?;
    let mut reply = [0; size_of::<Epoch>() + size_of::<Nonce>()];
    socket.read_exact(&mut reply).await?;
    let (epoch, nonce): (Epoch, Nonce) = borsh::from_slice(&reply)?;
    if epoch >= chain.epoch() {
        return Ok(());
    }
    let signature = chain.sign(&config.network_key, &Challenge { receiver, nonce });
    let proofs = chain.list_proofs_after(epoch).into_iter();
    let frames = proofs
        .map(PushFrame::Proof)
        .chain([PushFrame::Signature { sender: config.node, signature }]);
    socket.write_all(&Vec::from_iter(frames.flat_map(|frame| encode(&encode(&frame))))).await
}

pub(crate) struct PushReceiver {
    handler: Arc<dyn Handler>,
    /// The chain after the latest verified proof of each epoch. Every peer pushes the same changes.
    verified_chains: Mutex<BTreeMap<Epoch, Chain>>,
    /// Each push in progress holds a read guard.
    active_pushes: RwLock<()>,
}

impl PushReceiver {
    pub fn new(handler: Arc<dyn Handler>) -> Self {
        Self { handler, verified_chains: Mutex::default(), active_pushes: RwLock::default() }
    }

    /// Waits until every member that reaches this node has begun a push, and then until those have ended.
    pub async fn wait_for_pushes(&self, chain: &Chain) {
        sleep(2 * EPOCH_PUSH_INTERVAL + PUSH_DELAY_COUNT * chain.parameters().network_delay())
            .await;
        let _ = timeout(get_query_timeout(chain), self.active_pushes.write()).await;
    }

    /// Returns `true` if `socket` has carried a push. Otherwise it consumes nothing.
    pub async fn receive_push(
        &self,
        socket: &mut TcpStream,
        config: &NetworkConfig,
    ) -> io::Result<bool> {
        if !socket::consume_tag(socket, PUSH_TAG).await? {
            return Ok(false);
        }
        let _guard = self.active_pushes.try_read();
        let challenge = Challenge { receiver: config.node, nonce: Nonce(rand::random()) };
        let mut chain = Chain::clone(&config.chain);
        socket.write_all(&encode(&(chain.epoch(), challenge.nonce))).await?;
        if socket.peek(&mut [0]).await? == 0 {
            return Ok(true);
        }
        let (sender, signature) = loop {
            match read_frame(socket).await? {
                PushFrame::Proof(proof) => {
                    chain = self.verify_proof(&chain, &proof).await.map_err(io::Error::other)?;
                }
                PushFrame::Signature { sender, signature } => break (sender, signature),
            }
        };
        let key = chain.get_node(sender).map(|member| member.keys.network_key);
        if !key.is_some_and(|key| chain.verify(key, &challenge, signature)) {
            return Err(io::Error::other(format!("the push is not signed by the member {sender}")));
        }
        self.handler.handle_epoch_proofs(&chain.list_proofs_after(config.chain.epoch()));
        Ok(true)
    }

    /// Returns the chain in the epoch after that of `chain`.
    async fn verify_proof(
        &self,
        chain: &Chain,
        proof: &Arc<EpochProof>,
    ) -> Result<Chain, ProofError> {
        ProofError::check_field("the epoch that a proof ends", proof.get_epoch(), chain.epoch())?;
        let mut verified_chains = self.verified_chains.lock().await;
        if let Some(next) = verified_chains.get(&chain.epoch())
            && proof.get_next_epoch() == next.epoch()
            && proof.get_commit_certificate().get_finalized_block() == Some(next.start_block())
        {
            return Ok(next.clone());
        }
        let result = chain.with_epoch(proof);
        match &result {
            Ok(next) => drop(verified_chains.insert(chain.epoch(), next.clone())),
            Err(_) => sleep(FALSE_PROOF_DELAY).await,
        }
        result
    }
}

async fn read_frame(socket: &mut TcpStream) -> io::Result<PushFrame> {
    let length = MAX_PROOF_BYTES.min(socket.read_u32_le().await?.into());
    let mut frame = Vec::new();
    socket.take(length).read_to_end(&mut frame).await?;
    borsh::from_slice(&frame)
}
