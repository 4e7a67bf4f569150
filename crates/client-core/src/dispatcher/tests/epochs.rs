//! Changes of the node set, which another task may verify at any time.

use super::harness::Harness;
use crate::testing::replace_producers;

#[test]
fn flushes_to_a_producer_that_was_added_after_the_last_poll() {
    let mut harness = Harness::new();
    harness.submit_trades(0..1);
    harness.epochs.advance_to(replace_producers(&harness.fixture));
    harness.run_until(1_000);
    assert_eq!(harness.list_sent(), [(909, 7, 1)]);
}
