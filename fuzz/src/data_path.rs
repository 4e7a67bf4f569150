//! What faulty peers do to a node's data path. `producer-0` signs whatever chunk the fuzzer writes.

use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_dissemination::testing::{ScriptedStream, TestNode};
use hinterland_dissemination::*;
use hinterland_types::{Block, Hash, NodeId, ProducerIndex, Role};

use crate::{BLOCKS, FIXTURE};

const PRODUCER: NodeId = NodeId::new(Role::Producer, 0);
static STREAM: LazyLock<ScriptedStream> =
    LazyLock::new(|| ScriptedStream::new(ProducerIndex(0), 0));

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Step {
    Deliver(NodeId, DataMessage),
    /// With `is_chained`, the chunk names the digest of the previously signed one.
    SignChunk {
        header: ChunkHeader,
        payload: Vec<u8>,
        is_chained: bool,
        duty: RelayDuty,
    },
    Wait {
        duration_ms: u8,
    },
    RequireBlock,
    FinalizeBlock,
    SelectBatches,
}

pub fn run_steps(id: NodeId, steps: impl Iterator<Item = Step>) {
    let mut node = TestNode::new(&FIXTURE, id);
    let mut last_digest = Hash::ZERO;
    let chain = &FIXTURE.chain;
    let block = &BLOCKS[1].0.block;
    for step in steps {
        match step {
            Step::Deliver(sender, message) if sender != id && chain.get_node(sender).is_some() => {
                let _ = node.deliver_message(sender, message);
            }
            Step::SignChunk { mut header, payload, is_chained, duty } => {
                if is_chained {
                    header.previous_digest = last_digest;
                }
                let chunk = STREAM.sign_chunk(chain, header, payload);
                last_digest = chain.compute_digest(chunk.header());
                let _ = node.deliver_message(PRODUCER, DataMessage::Chunk(chunk, duty));
            }
            Step::Wait { duration_ms } => node.run_for_ms(duration_ms.into()),
            Step::RequireBlock => node.data_path.set_required_blocks(&[get_key(block)], PRODUCER),
            Step::FinalizeBlock => node.data_path.handle_final_block(block),
            Step::SelectBatches if id.role == Role::Producer => {
                node.data_path.select_batches(
                    block.header().slot,
                    &[],
                    Default::default(),
                    &|_| true,
                );
                node.data_path.record_built_block(block);
            }
            Step::Deliver(..) | Step::SelectBatches => {}
        }
    }
    // Consensus verifies the signature of the header.
    for assembled in node.blocks.iter().filter(|assembled| assembled.id() == block.id()) {
        assert_eq!((assembled.header(), assembled.batches()), (block.header(), block.batches()));
    }
    for (_, message) in &node.sent_messages {
        match message {
            DataMessage::Chunk(chunk, _) => assert!(chunk.verify(chain)),
            DataMessage::Announcement(signed) => assert!(signed.verify(chain)),
            _ => {}
        }
    }
}

fn get_key(block: &Block) -> BlockKey {
    (block.header().height, block.id())
}

/// Returns steps with every kind of message, which deliver a block by its index and by its manifest.
pub fn create_valid_steps() -> Vec<Step> {
    let mut stream = STREAM.clone();
    let block = &BLOCKS[1].0.block;
    let header = block.signed_header().clone();
    let batches = block.batches();
    let write_run = |run| stream.write_run(&FIXTURE.chain, run);
    let chunks: Vec<_> = batches.chunks(2).flat_map(write_run).collect();
    let batch_keys = batches.iter().map(|batch| (batch.id(), batch.signature())).collect();
    let index = PayloadIndex { header: header.clone(), batch_keys, batches: Vec::new() };
    let digest = FIXTURE.chain.compute_digest(chunks[1].header()).truncate();
    let range =
        ChunkRange { stream: stream.id(), indexes: 0..2, last_digest: digest, inclusions: vec![7] };
    let ranges = vec![range];
    let mut draft = Manifest { header: header.clone(), ranges: ranges.clone() };
    draft.header.header = draft.header.header.to_draft();
    let item = Item::Batches(get_key(block), vec![0, 1, 2]);
    let positions = vec![(stream.id(), StreamOffset { chunk_count: 2, digest })];
    let acknowledgement = Acknowledgement { positions, replay_capacity: 1_000 };

    let deliver = |message| Step::Deliver(PRODUCER, message);
    let mut steps = vec![
        Step::RequireBlock,
        Step::Wait { duration_ms: 30 },
        deliver(DataMessage::PayloadIndex(index.into())),
        deliver(DataMessage::Unavailable(item.clone())),
        deliver(DataMessage::Batches(item.clone(), batches.to_vec())),
        deliver(stream.create_status()),
        deliver(DataMessage::Announcement(chunks[0].signed.clone().into())),
        deliver(DataMessage::Draft(draft.into())),
        deliver(DataMessage::AcknowledgementRequest),
        deliver(DataMessage::Manifest(Manifest { header, ranges }.into())),
    ];
    steps.extend(chunks.iter().map(|chunk| Step::SignChunk {
        header: chunk.header().clone(),
        payload: chunk.payload.clone(),
        is_chained: true,
        duty: RelayDuty::Forward,
    }));
    steps.extend(FIXTURE.chain.iter_node_ids(Role::Validator).map(|validator| {
        Step::Deliver(validator, DataMessage::Acknowledgement(acknowledgement.clone().into()))
    }));
    steps.extend([item, Item::Chunk(chunks[1].id())].map(DataMessage::Request).map(deliver));
    steps.extend([Step::Wait { duration_ms: 255 }, Step::SelectBatches, Step::FinalizeBlock]);
    steps
}
