//! The answer to a request for a chunk of a snapshot's state. The state has a chunk per account,
//! however small, so an answer also holds the chunks that the requester needs next.

use borsh::BorshDeserialize;
use hinterland_ledger::{ChunkId, IndexChunk, SnapshotError, SnapshotImporter};
use hinterland_types::append_encoding;

use crate::SYNC_RESPONSE_BYTES;

/// An answer ends with the chunk that brings it to this length, or with chunk 0.
const MIN_ANSWER_BYTES: usize = SYNC_RESPONSE_BYTES / 2;

/// Returns the bytes of the [`crate::SnapshotPart::Chunk`] that answers a request for `chunk_id`.
pub(super) fn read_chunk_answer<E>(
    chunk_id: ChunkId,
    read_chunk: impl Fn(ChunkId) -> Result<Option<Vec<u8>>, E>,
) -> Result<Option<Vec<u8>>, E> {
    let ChunkId::State { chunk_index } = chunk_id else {
        return read_chunk(chunk_id);
    };
    let mut answer = Vec::new();
    for chunk_id in iter_state_chunk_ids(chunk_index) {
        let Some(chunk) = read_chunk(chunk_id)? else { return Ok(None) };
        append_encoding(&mut answer, &chunk);
        if answer.len() >= MIN_ANSWER_BYTES {
            break;
        }
    }
    Ok(Some(answer))
}

/// Imports the result of [`read_chunk_answer`]. An answer that ends early is false, so a peer cannot
/// force a round trip per chunk. After a false answer for the state, the import must start again.
pub(crate) fn import_chunk_answer(
    importer: &mut SnapshotImporter,
    chunk_id: ChunkId,
    answer: &[u8],
) -> Result<Vec<IndexChunk>, SnapshotError> {
    let ChunkId::State { chunk_index } = chunk_id else {
        return importer.import_chunk(chunk_id, answer);
    };
    let mut unread = answer;
    for chunk_id in iter_state_chunk_ids(chunk_index) {
        let chunk =
            Vec::<u8>::deserialize(&mut unread).or(Err(SnapshotError::WrongChunk { chunk_id }))?;
        importer.import_chunk(chunk_id, &chunk)?;
        if answer.len() - unread.len() >= MIN_ANSWER_BYTES {
            break;
        }
    }
    Ok(Vec::new())
}

/// Iterates from `first_index` in the order of the import.
fn iter_state_chunk_ids(first_index: u32) -> impl Iterator<Item = ChunkId> {
    (0..=first_index).rev().map(|chunk_index| ChunkId::State { chunk_index })
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;
    use std::sync::Arc;

    use hinterland_ledger::{BlockTemplate, Ledger, MemoryIndex};
    use hinterland_types::testing::parse_name;

    use super::*;
    use crate::tests::harness::*;

    fn read_answer(chunks: &[Vec<u8>]) -> Vec<u8> {
        let read_chunk = |chunk_id| match chunk_id {
            ChunkId::State { chunk_index } => Ok(chunks.get(chunk_index as usize).cloned()),
            ChunkId::Index { .. } => Err(chunk_id),
        };
        let first = ChunkId::State { chunk_index: chunks.len() as u32 - 1 };
        read_chunk_answer(first, read_chunk).unwrap().unwrap()
    }

    #[test]
    fn small_chunks_arrive_in_one_answer_and_a_shorter_answer_is_false() {
        let chain = &FIXTURE.chain;
        let mut ledger = Ledger::new(chain.clone(), Arc::new(MemoryIndex::default()));
        let trades =
            (0..900).map(|index| FIXTURE.create_trade(&index.to_string(), 0, 1 + index % 3));
        let batch = FIXTURE.sign_batch(parse_name("exchange"), Slot(1), trades.collect());
        let (parent, producer) = (chain.genesis_block(), ProducerIndex(0));
        let template =
            BlockTemplate { parent, slot: Slot(1), producer, attempt: 0, size_limit: 900 };
        let key = FIXTURE.node_keys[&PRODUCER].producer_key.as_ref().unwrap();
        let block = ledger.build_block(&template, &[batch], key).unwrap();
        let mut chunks = Vec::new();
        let Ok(manifest) = ledger.finalize_block(block.id()).view.export_snapshot(&mut |chunk| {
            chunks.push(chunk);
            Ok::<_, Infallible>(())
        });
        assert!(chunks.len() > 4, "each of the 4 accounts has a chunk");

        let import_answer = |answer: Vec<u8>| {
            let mut importer =
                SnapshotImporter::new(chain.clone(), block.header(), Height(1), &manifest)?;
            let first = importer.get_next_chunk_id().unwrap();
            import_chunk_answer(&mut importer, first, &answer).map(|_| importer.get_next_chunk_id())
        };
        assert_eq!(import_answer(read_answer(&chunks)), Ok(None));
        let chunk_id = ChunkId::State { chunk_index: 0 };
        assert_eq!(
            import_answer(read_answer(&chunks[1..])),
            Err(SnapshotError::WrongChunk { chunk_id })
        );
    }

    #[test]
    fn answer_of_large_chunks_stays_within_the_response_limit() {
        let length = read_answer(&vec![vec![0; 1_200_000]; 5]).len();
        assert!((MIN_ANSWER_BYTES..=SYNC_RESPONSE_BYTES).contains(&length), "{length}");
    }
}
