//! Collects validators' statuses for the nodes that are recovering.
//!
//! One collection serves every nonce that is waiting, so a validator signs once and a recovering
//! node verifies about one aggregate, however many nodes restart together.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hinterland_types::merkle::MerkleTree;
use hinterland_types::{NodeId, Nonce, Role, ValidatorIndex, View};

use super::collector::{SignatureCollector, Suspects};
use crate::context::{Context, PeerError, Ticker};
use crate::replica::{Certificates, check_status_quorum, hash_nonce};
use crate::{Instant, Message, RecoveryCertificate, Status, StatusData};

/// Limits the signatures that a node can extract by sending new nonces.
const MIN_COLLECTION_INTERVAL: Duration = Duration::from_millis(100);

struct Collection {
    /// The unanswered requests, each with the index of its nonce in `nonces`.
    requests: BTreeMap<NodeId, (Nonce, u32)>,
    nonces: MerkleTree,
    requested_view: View,
    collectors: BTreeMap<View, SignatureCollector>,
    resend: Ticker,
    overdue_at: Instant,
    has_changed: bool,
}

#[derive(Default)]
pub(crate) struct StatusAggregator {
    /// The requests that the current collection does not cover.
    waiting: BTreeMap<NodeId, Nonce>,
    collection: Option<Collection>,
    next_collection_at: Instant,
}

impl StatusAggregator {
    pub fn handle_request(&mut self, sender: NodeId, nonce: Nonce) {
        let request = self.collection.as_ref().and_then(|current| current.requests.get(&sender));
        if request.is_none_or(|&(covered_nonce, _)| covered_nonce != nonce) {
            self.waiting.insert(sender, nonce);
        }
    }

    pub fn handle_status(
        &mut self,
        context: &Context,
        certificates: &mut Certificates,
        suspects: &Suspects,
        sender: ValidatorIndex,
        status: &Status,
    ) -> Result<(), PeerError> {
        let Some(collection) = &mut self.collection else { return Ok(()) };
        if status.nonce_root != collection.nonces.root()
            || collection.list_signers().contains(&sender)
        {
            return Ok(());
        }
        let chain = context.chain;
        certificates.merge(chain, &status.progress)?;
        let high_view = collection.requested_view.max(status.progress.high_qc.view());
        if !collection.collectors.contains_key(&high_view) && high_view > collection.requested_view
        {
            // Each view takes a collector, so it must be the view of a real certificate.
            certificates.resolve_qc(chain, &status.progress.high_qc)?;
        }
        let data = StatusData { epoch: chain.epoch(), nonce_root: status.nonce_root, high_view };
        let collector = collection.collectors.entry(high_view);
        let collector = collector.or_insert_with(|| SignatureCollector::new(chain, &data));
        collector.insert_share(sender, status.share, suspects);
        collection.has_changed |= collector.has_signer(sender);
        Ok(())
    }

    pub fn poll_certificate(
        &mut self,
        context: &mut Context,
        certificates: &Certificates,
        suspects: &mut Suspects,
    ) {
        // A collection that is one status short may be waiting for a validator without a record,
        // which can sign only after a later collection has served it. It is replaced only once
        // every reply is overdue, or else a stream of new nonces would keep it from completing.
        let min_signer_count = context.chain.quorum_threshold() - 1;
        if !self.waiting.is_empty()
            && self.collection.as_ref().is_none_or(|current| {
                !current.has_changed
                    && context.poll_deadline(current.overdue_at)
                    && current.list_signers().len() >= min_signer_count
            })
            && context.poll_deadline(self.next_collection_at)
        {
            self.start_collection(context, certificates);
        }
        let Some(collection) = &mut self.collection else { return };
        collection.request_statuses(context, suspects);
        if std::mem::take(&mut collection.has_changed) {
            collection.answer_requests(context, certificates, suspects);
        }
        self.collection.take_if(|collection| collection.requests.is_empty());
    }

    fn start_collection(&mut self, context: &Context, certificates: &Certificates) {
        let unanswered = self.collection.take().into_iter().flat_map(|previous| previous.requests);
        let mut nonces: BTreeMap<_, _> =
            unanswered.map(|(node, (nonce, _))| (node, nonce)).collect();
        nonces.append(&mut self.waiting);
        self.next_collection_at = context.now.monotonic + MIN_COLLECTION_INTERVAL;
        let leaves = nonces.iter().map(|(&node, &nonce)| hash_nonce(node, nonce));
        self.collection = Some(Collection {
            nonces: MerkleTree::new(leaves.collect()),
            requests: nonces
                .iter()
                .zip(0..)
                .map(|((&node, &nonce), i)| (node, (nonce, i)))
                .collect(),
            requested_view: certificates.high_qc().view(),
            collectors: BTreeMap::new(),
            resend: Ticker::default(),
            overdue_at: context.now.monotonic + context.timing.resend_interval,
            has_changed: true,
        });
    }
}

impl Collection {
    fn request_statuses(&mut self, context: &mut Context, suspects: &mut Suspects) {
        if !self.resend.poll_tick(context, context.timing.reply_timeout) {
            return;
        }
        for collector in self.collectors.values_mut() {
            collector.verify_suspects(context.chain, 0, suspects);
        }
        self.has_changed = true;
        let signers = self.list_signers();
        let validators = context.chain.iter_node_ids(Role::Validator);
        let absent = validators.filter(|node| !signers.contains(&ValidatorIndex(node.index)));
        let nonce_root = self.nonces.root();
        context.multicast(
            absent,
            Message::StatusRequest { nonce_root, high_view: self.requested_view },
        );
    }

    fn list_signers(&self) -> BTreeSet<ValidatorIndex> {
        self.collectors.values().flat_map(SignatureCollector::iter_signers).collect()
    }

    fn answer_requests(
        &mut self,
        context: &mut Context,
        certificates: &Certificates,
        suspects: &mut Suspects,
    ) {
        let chain = context.chain;
        let signers = self.list_signers();
        if self.requests.keys().all(|&node| check_status_quorum(chain, node, &signers).is_err()) {
            return;
        }
        let statuses: Vec<_> = (self.collectors.iter_mut())
            .filter_map(|(&view, collector)| {
                Some((view, collector.try_aggregate(chain, 1, suspects)?))
            })
            .collect();
        let signers = statuses.iter().flat_map(|(_, aggregate)| aggregate.signers.iter()).collect();
        self.requests.retain(|&node, &mut (nonce, nonce_index)| {
            if check_status_quorum(chain, node, &signers).is_err() {
                return true;
            }
            let certificate = RecoveryCertificate {
                nonce,
                nonce_count: self.nonces.leaf_count(),
                nonce_index,
                nonce_path: self.nonces.prove_leaves(&[nonce_index]),
                statuses: statuses.clone(),
                progress: certificates.create_progress(),
            };
            context.send(node, Message::RecoveryCertificate(Arc::new(certificate)));
            false
        });
    }
}
