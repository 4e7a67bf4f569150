//! One node against scripted peers. The simulator tests whole clusters.

mod chunks;
mod drafts;
mod manifests;
mod requests;
mod store;
mod verification;

use std::sync::{Arc, LazyLock};

use hinterland_types::testing::{Fixture, get_utility_name};
use hinterland_types::*;

use crate::testing::{ScriptedStream, TestNode};
use crate::*;

static FIXTURE: LazyLock<Fixture> = LazyLock::new(Fixture::default);

const PRODUCER: NodeId = NodeId::new(Role::Producer, 0);
const PEER: NodeId = NodeId::new(Role::Validator, 1);

/// Returns `validator-0`, and a stream of `PRODUCER` that it knows.
fn start_validator() -> (TestNode, ScriptedStream) {
    let mut node = TestNode::new(&FIXTURE, NodeId::new(Role::Validator, 0));
    let stream = ScriptedStream::new(ProducerIndex(0), 0);
    node.deliver_status(&stream);
    (node, stream)
}

/// Each trade takes 113 bytes, so 100 trades almost fill a chunk.
fn create_batch(label: usize, trade_count: usize) -> Arc<Batch> {
    let create_trade = |index| FIXTURE.create_trade(&format!("{label:050}{index:050}"), 0, 1);
    FIXTURE.sign_batch(get_utility_name(0), Slot(100), (0..trade_count).map(create_trade).collect())
}

fn write_run(stream: &mut ScriptedStream, batch: &Arc<Batch>) -> Vec<Arc<Chunk>> {
    stream.write_run(&FIXTURE.chain, std::slice::from_ref(batch))
}

/// Returns a block of `PRODUCER`. The data path checks only its signature and `payload_root`.
fn sign_block(height: u64, batches: Vec<Arc<Batch>>) -> Arc<Block> {
    let zeroed = borsh::BorshDeserialize::deserialize_reader(&mut std::io::repeat(0)).unwrap();
    let payload_root = compute_payload_root(&batches);
    FIXTURE.sign_block(BlockHeader { height: Height(height), payload_root, ..zeroed }, batches)
}

fn get_key(block: &Block) -> BlockKey {
    (block.header().height, block.id())
}

impl TestNode {
    fn deliver_status(&mut self, stream: &ScriptedStream) {
        self.deliver_message(stream.id().producer.into(), stream.create_status()).unwrap();
    }

    fn deliver_chunk(&mut self, chunk: &Arc<Chunk>) -> Result<(), DataError> {
        self.deliver_message(PEER, DataMessage::Chunk(chunk.clone(), RelayDuty::None))
    }

    fn deliver_run(&mut self, stream: &mut ScriptedStream, batch: &Arc<Batch>) {
        write_run(stream, batch).iter().for_each(|chunk| self.deliver_chunk(chunk).unwrap());
    }

    /// The manifest includes every batch of the chunks from each `start` to before its `end`.
    fn deliver_manifest(&mut self, block: &Block, stream: StreamId, bounds: &[(u64, u64)]) {
        let find_chunk = |index| self.data_path.store.find_chunk(ChunkId { stream, index });
        let create_range = |&(start, end): &(u64, u64)| ChunkRange {
            stream,
            indexes: start..end,
            last_digest: find_chunk(end.wrapping_sub(1)).map_or(0, |last| last.digest.truncate()),
            inclusions: vec![u8::MAX; 4],
        };
        let ranges = bounds.iter().map(create_range).collect();
        let manifest = Manifest { header: block.signed_header().clone(), ranges };
        self.deliver_message(PRODUCER, DataMessage::Manifest(manifest.into())).unwrap();
    }

    fn get_counters(&self) -> Counters {
        self.data_path.get_statistics().counters
    }

    fn get_store_bytes(&self) -> usize {
        self.data_path.get_statistics().store_bytes
    }

    /// Returns the requests among the sent messages, and forgets all of those.
    fn take_requests(&mut self) -> Vec<(NodeId, Item)> {
        let find_request = |(recipient, message)| match message {
            DataMessage::Request(item) => Some((recipient, item)),
            _ => None,
        };
        self.sent_messages.drain(..).filter_map(find_request).collect()
    }

    /// Returns the answer to a request of `peer`.
    fn request_item(&mut self, peer: NodeId, item: Item) -> Option<DataMessage> {
        self.sent_messages.clear();
        self.deliver_message(peer, DataMessage::Request(item)).unwrap();
        self.sent_messages.drain(..).find(|&(to, _)| to == peer).map(|(_, message)| message)
    }

    fn has_chunk(&mut self, stream: StreamId, index: u64) -> bool {
        let answer = self.request_item(PEER, Item::Chunk(ChunkId { stream, index }));
        matches!(answer.expect("the peer is within its budget"), DataMessage::Chunk(..))
    }
}
