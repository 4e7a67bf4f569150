use std::collections::BTreeSet;
use std::sync::Arc;

use hinterland_types::testing::get_utility_name;

use super::Mempool;
use crate::tests::harness::*;

const MAX_AGE: Duration = Duration::from_secs(2);
const NOW: Instant = Instant(Duration::from_secs(10));

/// Returns a batch of ten confirmations of utility `signer`. `index` makes it unique.
fn create_batch(signer: u16, index: u32, expiry_slot: u64) -> Arc<Batch> {
    let trades = (0..10).map(|i| FIXTURE.create_trade(&format!("{index}-{i}"), signer, 3));
    FIXTURE.sign_batch(get_utility_name(signer), Slot(expiry_slot), trades.collect())
}

/// Adds batches of `signer` until the mempool refuses one, and returns its queued size.
fn fill_queue(mempool: &mut Mempool, signer: u16, capacity: usize) -> usize {
    for index in 0..100 {
        if mempool.has_capacity(get_utility_name(signer), capacity, 2 * capacity) {
            mempool.insert_batch(create_batch(signer, index, 9), Instant::default());
        }
    }
    mempool.get_queued_size(get_utility_name(signer))
}

#[test]
fn flood_from_one_signer_leaves_a_share_for_the_others() {
    let mut mempool = Mempool::default();
    assert_eq!([0, 1, 2].map(|signer| fill_queue(&mut mempool, signer, 120)), [120, 40, 30]);
}

#[test]
fn no_signer_has_capacity_beyond_max_size() {
    let mut mempool = Mempool::default();
    fill_queue(&mut mempool, 0, 200);
    assert!(mempool.has_capacity(get_utility_name(1), 101, 202));
    assert!(!mempool.has_capacity(get_utility_name(1), 100, 200));
}

#[test]
fn idle_signer_has_capacity_after_the_capacity_has_fallen() {
    let mut mempool = Mempool::default();
    fill_queue(&mut mempool, 0, 200);
    assert!(mempool.has_capacity(get_utility_name(1), 20, 1_000));
    assert!(!mempool.has_capacity(get_utility_name(0), 20, 1_000));
}

#[test]
fn full_block_is_shared_equally_in_order_of_arrival() {
    let mut mempool = Mempool::default();
    fill_queue(&mut mempool, 0, 200);
    fill_queue(&mut mempool, 1, 200);
    let selected = mempool.select_batches(
        &BTreeSet::from([create_batch(0, 0, 9).id()]),
        40,
        NOW,
        MAX_AGE,
        |_| false,
    );
    let expected = [(0, 1), (1, 0), (0, 2), (1, 1)];
    assert_eq!(selected, expected.map(|(signer, index)| create_batch(signer, index, 9)));
}

#[test]
fn older_batches_go_first_until_their_signer_has_half_of_the_block() {
    let mut mempool = Mempool::default();
    fill_queue(&mut mempool, 0, 200);
    mempool.insert_batch(create_batch(1, 0, 9), NOW);
    let selected = mempool.select_batches(&BTreeSet::new(), 100, NOW, MAX_AGE, |_| false);
    assert_eq!(selected.iter().position(|batch| *batch == create_batch(1, 0, 9)), Some(6));
}

#[test]
fn backlogged_signers_keep_the_order_of_admission_and_yield_together() {
    let mut mempool = Mempool::default();
    let mut expected = [(0, 0), (0, 1), (0, 2), (1, 0), (0, 3), (0, 4), (1, 1), (0, 5)]
        .map(|(signer, index)| create_batch(signer, index, 9))
        .to_vec();
    for (batch, arrival_ms) in expected.iter().zip(0..) {
        mempool.insert_batch(batch.clone(), Instant(Duration::from_millis(arrival_ms)));
    }
    expected.insert(6, create_batch(2, 0, 9));
    mempool.insert_batch(create_batch(2, 0, 9), NOW);
    let is_backlogged = |signer| signer != get_utility_name(2);
    assert_eq!(
        mempool.select_batches(&BTreeSet::new(), 100, NOW, MAX_AGE, is_backlogged),
        expected
    );
}

#[test]
fn repeated_batch_is_queued_once() {
    let mut mempool = Mempool::default();
    (0..2).for_each(|_| mempool.insert_batch(create_batch(0, 0, 9), Instant::default()));
    assert_eq!(mempool.select_batches(&BTreeSet::new(), 100, NOW, MAX_AGE, |_| false).len(), 1);
}

#[test]
fn final_block_removes_executed_and_expired_batches() {
    let mut mempool = Mempool::default();
    let [executed, expired, waiting] = [(0, 9), (1, 1), (2, 2)].map(|(index, expiry_slot)| {
        let batch = create_batch(0, index, expiry_slot);
        mempool.insert_batch(batch.clone(), Instant::default());
        batch
    });
    let payload_root = compute_payload_root(std::slice::from_ref(&executed));
    let header = BlockHeader { payload_root, ..build_block(0).header().clone() };
    mempool.remove_final_batches(&FIXTURE.sign_block(header, vec![executed.clone()]));
    assert_eq!(mempool.select_batches(&BTreeSet::new(), 100, NOW, MAX_AGE, |_| false), [waiting]);
    assert_eq!((mempool.size, mempool.get_queued_size(get_utility_name(0))), (10, 10));
    assert!(mempool.is_known(&executed) && !mempool.is_known(&expired));
}
