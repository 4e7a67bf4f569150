//! Supplies the ledger with the references of the payments from before rules version 3.
//!
//! Only an archive may still hold their blocks, and only a producer can submit a transaction. So every
//! node sends the producers those that it can read, until none is left.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use hinterland_api::{Api, NodeHandle};
use hinterland_ledger::LedgerView;
use hinterland_network::Lane;
use hinterland_storage::StoreReader;
use hinterland_types::{
    AdminAction, Batch, DateTime, Height, MAX_BATCH_BYTES, MAX_BATCH_LIFETIME,
    MAX_REVEALED_REFERENCE_COUNT, NodeId, NodeState, Nonce, PaymentReference, Role,
    SignedTransaction, Transaction, encode, iter_transactions,
};

use crate::handle::SharedHandle;
use crate::outbound::MessageSender;

/// The first byte of a frame of references. No heartbeat or message of the protocol starts with it.
const FRAME_TAG: u8 = u8::MAX - 1;
/// The least time between two rounds. Each also waits for a new block.
const ROUND_INTERVAL: Duration = Duration::from_millis(250);

/// Each peer's latest list of references.
#[derive(Clone, Default)]
pub(crate) struct ReceivedReferences(Arc<Mutex<ReferenceLists>>);

type ReferenceLists = BTreeMap<NodeId, Vec<PaymentReference>>;

impl ReceivedReferences {
    /// Returns false if `frame` is not a well-formed list of references on the bulk lane.
    pub fn accept_frame(&self, sender: NodeId, lane: Lane, frame: &[u8]) -> bool {
        let body = frame.strip_prefix(&[FRAME_TAG]);
        let body = body.filter(|body| lane == Lane::Bulk && body.len() <= MAX_BATCH_BYTES);
        let list = body.and_then(|body| borsh::from_slice(body).ok());
        list.map(|list| self.lock_lists().insert(sender, list)).is_some()
    }

    fn lock_lists(&self) -> MutexGuard<'_, ReferenceLists> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

pub(crate) struct ReferenceRelay {
    pub api: Api,
    pub store: StoreReader,
    pub handle: Arc<SharedHandle>,
    pub sender: MessageSender,
    pub received: ReceivedReferences,
}

impl ReferenceRelay {
    /// Ends once every reference is revealed.
    pub async fn run_rounds(self) {
        let mut view = self.api.wait_for_height(Height(0)).await;
        while !view.rules_version().get_rules().has_markers
            || view.iter_unrevealed_heights().next().is_some()
        {
            let received = std::mem::take(&mut *self.received.lock_lists()).into_values().flatten();
            let references =
                received.filter(|reference| view.is_reference_unrevealed(reference)).collect();
            if self.handle.get_status().state == NodeState::Active {
                self.relay_references(&view, references).await;
            }
            tokio::time::sleep(ROUND_INTERVAL).await;
            view = self.api.wait_for_height(view.block().height.next()).await;
        }
    }

    /// Passes on the received `references` and this node's own. The next round repeats what is lost.
    async fn relay_references(
        &self,
        view: &LedgerView,
        mut references: BTreeSet<PaymentReference>,
    ) {
        let (store, read_view) = (self.store.clone(), view.clone());
        let stored = tokio::task::spawn_blocking(move || read_references(&store, &read_view));
        references.extend(stored.await.unwrap_or_default());
        let references = Vec::from_iter(references.into_iter().take(MAX_REVEALED_REFERENCE_COUNT));
        if references.is_empty() {
            return;
        }
        if self.handle.get_status().role == Role::Producer {
            let _ = self.handle.submit_batch(Arc::new(create_batch(view, references))).await;
        } else {
            let producers = Vec::from_iter(view.chain().iter_node_ids(Role::Producer));
            let frame = encode(&(FRAME_TAG, references));
            self.sender.send_frame(&producers, (Lane::Bulk, 0), frame.into());
        }
    }
}

/// Returns the oldest unrevealed references that `store` can supply.
fn read_references(store: &StoreReader, view: &LedgerView) -> Vec<PaymentReference> {
    let mut references = Vec::new();
    for height in BTreeSet::from_iter(view.iter_unrevealed_heights()) {
        let Ok(Some(finalized)) = store.read_finalized(height) else { continue };
        for transaction in iter_transactions(finalized.block.batches()) {
            if let AdminAction::RecordPayment { reference, .. } = &transaction.action
                && view.is_reference_unrevealed(reference)
            {
                references.push(reference.clone());
            }
        }
        if references.len() >= MAX_REVEALED_REFERENCE_COUNT {
            break;
        }
    }
    references
}

fn create_batch(view: &LedgerView, references: Vec<PaymentReference>) -> Batch {
    let chain = view.chain();
    let expiry_slot =
        chain.get_slot_at(chain.get_slot_start(view.block().slot.next()) + MAX_BATCH_LIFETIME);
    let transaction = Transaction {
        chain_id: chain.id(),
        nonce: Nonce(rand::random()),
        expires_at: DateTime(chain.get_slot_start(expiry_slot.next())),
        action: AdminAction::RevealReferences { references },
    };
    let operator = chain.genesis().operators.first().expect("operators have signed the payments");
    Batch::wrap_transaction(&SignedTransaction::new(transaction), operator.name, expiry_slot)
}
