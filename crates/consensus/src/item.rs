//! What validators and standbys exchange in a fallback attempt.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::{
    BlockId, Chain, Epoch, ProducerIndex, QuorumCertificate, Signable, Signature, SignedHeader,
    SigningKey, Term, View,
};

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Item {
    Qc(QuorumCertificate),
    /// A fallback block.
    Block(SignedHeader),
}

/// Signatures with the leader keys of standbys.
pub type Endorsements = BTreeMap<ProducerIndex, Signature>;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EndorsedItem {
    /// The attempt in which the endorsers have accepted `item`.
    pub term: Term,
    pub item: Item,
    pub endorsements: Endorsements,
}

#[derive(BorshSerialize)]
struct EndorsementData {
    epoch: Epoch,
    term: Term,
    block_id: BlockId,
    /// `None` for a fallback block.
    certified_view: Option<View>,
}

impl Signable for EndorsementData {
    const DOMAIN: &'static str = "hinterland/endorsement";
}

impl EndorsedItem {
    pub fn get_epoch(&self) -> Epoch {
        match &self.item {
            Item::Qc(qc) => qc.data.epoch,
            Item::Block(signed) => signed.header.epoch,
        }
    }

    pub fn add_endorsement(&mut self, chain: &Chain, standby: ProducerIndex, key: &SigningKey) {
        self.endorsements.insert(standby, chain.sign(key, &self.create_data()));
    }

    /// Verifies `endorsements`, but not `item`.
    pub(crate) fn verify(&self, chain: &Chain) -> bool {
        let data = self.create_data();
        self.endorsements.iter().all(|(&standby, signature)| {
            let key = chain.get_node(standby.into()).and_then(|node| node.keys.leader_key);
            key.is_some_and(|key| chain.verify(key, &data, *signature))
        })
    }

    fn create_data(&self) -> EndorsementData {
        let (block_id, certified_view) = match &self.item {
            Item::Qc(qc) => (qc.block().id, Some(qc.view())),
            Item::Block(signed) => (signed.header.compute_id(), None),
        };
        EndorsementData { epoch: self.get_epoch(), term: self.term, block_id, certified_view }
    }
}
