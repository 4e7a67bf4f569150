use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use hinterland_types::testing::{Fixture, FixtureConfig};
use hinterland_types::{BlockId, Epoch, Hash, ProducerIndex, Slot, compute_payload_root};

use super::*;
use crate::IndexBudget;

static FIXTURE: LazyLock<Fixture> =
    LazyLock::new(|| Fixture::new(&FixtureConfig { archive_count: 2, ..Default::default() }));
static CHAIN: LazyLock<Vec<FinalizedBlock>> = LazyLock::new(|| extend_chain(&[], 100, 0));
/// Forks from `CHAIN` after height 10, and has earlier slots.
static OTHER_BRANCH: LazyLock<Vec<FinalizedBlock>> =
    LazyLock::new(|| extend_chain(&CHAIN[..10], 50, 1));
const GIB: u64 = 1 << 30;

fn extend_chain(prefix: &[FinalizedBlock], length: u64, attempt: u8) -> Vec<FinalizedBlock> {
    let mut blocks = prefix.to_vec();
    for height in prefix.len() as u64 + 1..=length {
        let header = BlockHeader {
            epoch: Epoch(0),
            height: Height(height),
            slot: Slot(if height > 10 && attempt == 0 { height + 100 } else { height }),
            parent_id: blocks
                .last()
                .map_or(FIXTURE.chain.genesis_block().id, |last| last.block.id()),
            producer: ProducerIndex(0),
            attempt: attempt.into(),
            confirmation_count: 0,
            trade_count: 0,
            leaf_count: 0,
            payload_root: compute_payload_root(&[]),
            results_root: Hash::ZERO,
            state_root: Hash::ZERO,
            node_change: None,
        };
        let block = FIXTURE.sign_block(header, Vec::new());
        let results = Arc::new(FIXTURE.create_results(Vec::new()));
        blocks.push(FinalizedBlock { proof: FIXTURE.prove_finality(&block), block, results });
    }
    blocks
}

/// A driver that performs every action at once.
struct Node {
    history: History,
    chain: Arc<Chain>,
    blocks: BlockMap,
    headers: BTreeMap<Height, BlockHeader>,
    lost_blocks: Vec<LostBlocks>,
    disk: DiskBudget,
    now: Instant,
}

impl Node {
    /// Returns a node that has stored `old_blocks`, and then loaded a snapshot at height 100.
    fn after_snapshot(old_blocks: &[FinalizedBlock], retention_blocks: Option<u64>) -> Self {
        let archives =
            FIXTURE.chain.iter_node_ids(Role::Archive).filter(|_| retention_blocks.is_some());
        let retention = Retention {
            block_count: retention_blocks.unwrap_or(0),
            archives: Some(archives.collect()),
        };
        let mut node = Self {
            history: History::new(retention),
            chain: FIXTURE.chain.clone(),
            blocks: BlockMap::default(),
            headers: BTreeMap::new(),
            lost_blocks: Vec::new(),
            disk: DiskBudget::UNLIMITED,
            now: Instant::default(),
        };
        node.store_blocks(old_blocks);
        node.blocks.skip_blocks(Height(99));
        node.store_blocks(&CHAIN[99..]);
        node
    }

    fn store_blocks(&mut self, blocks: &[FinalizedBlock]) {
        for header in blocks.iter().map(|finalized| finalized.block.header()) {
            self.blocks.insert_block(header.height);
            self.headers.insert(header.height, header.clone());
        }
    }

    fn remove_blocks(&mut self, heights: RangeInclusive<Height>) {
        self.headers.retain(|height, _| !heights.contains(height));
        self.blocks.remove_blocks(heights);
    }

    fn run_step<T>(&mut self, step: impl FnOnce(&mut History, &Observation) -> T) -> T {
        let observation = Observation {
            now: self.now,
            chain: &self.chain,
            blocks: &self.blocks,
            read_header: &|height| self.headers.get(&height).cloned(),
            final_block: CHAIN[99].block.to_ref(),
            lost_blocks: &self.lost_blocks,
            covered_height: Height(95),
            disk: self.disk,
        };
        step(&mut self.history, &observation)
    }

    fn deliver_answer(&mut self, blocks: Vec<FinalizedBlock>) -> Result<(), Fork> {
        if let Some(repair) = self.run_step(|history, view| history.select_repair(view, blocks))? {
            self.store_blocks(&repair.blocks);
            self.blocks.apply_link(&repair.link);
        }
        Ok(())
    }

    /// Polls each second, with peers that hold `CHAIN` at the heights that satisfy `is_held`.
    fn run_polls(&mut self, count: u32, is_held: impl Fn(u64) -> bool) -> Result<(), Fork> {
        for _ in 0..count {
            self.now = self.now + Duration::from_secs(1);
            for action in self.run_step(History::poll_actions)? {
                match action {
                    HistoryAction::Fetch(heights) => {
                        let heights = (heights.start().0..=heights.end().0).rev().take(7);
                        let held = heights.take_while(|&height| is_held(height));
                        self.deliver_answer(
                            held.map(|height| CHAIN[height as usize - 1].clone()).collect(),
                        )?;
                    }
                    HistoryAction::Link(link) => self.blocks.apply_link(&link),
                    HistoryAction::Prune(height) => {
                        self.remove_blocks(Height(0)..=height);
                        self.blocks.pruned_height = self.blocks.pruned_height.max(height);
                    }
                    HistoryAction::Unprune => self.blocks.pruned_height = Height(0),
                    HistoryAction::Defer(height) => self.blocks.deferred_height = height,
                }
            }
        }
        Ok(())
    }

    fn record_statement(&mut self, archive_index: u16, height: u64) {
        let store_id = archive_index.into();
        let heights =
            ArchivedHeights { last_height: Height(height), store_id, ..Default::default() };
        self.history.record_statement(NodeId::new(Role::Archive, archive_index), heights, self.now);
    }

    fn declare_lost(&mut self, first: u64, last: u64, previous_block_id: BlockId) {
        let (first_height, last_height) = (Height(first), Height(last));
        self.lost_blocks = vec![LostBlocks { first_height, last_height, previous_block_id }];
        self.blocks.set_lost_blocks(&self.lost_blocks);
    }

    /// Returns the last height of each range, with its state.
    fn list_states(&self) -> Vec<(u64, BlockState)> {
        self.blocks
            .list_ranges()
            .into_iter()
            .map(|(heights, state)| (heights.end().0, state))
            .collect()
    }
}

use BlockState::{Linked, Lost, Missing, Pruned, Unlinked};

#[test]
fn backfill_links_the_blocks_below_a_snapshot_when_it_reaches_them() {
    let mut node = Node::after_snapshot(&CHAIN[..20], None);
    node.run_polls(5, |_| true).unwrap();
    assert_eq!(node.list_states(), [(20, Unlinked), (64, Missing), (100, Linked)]);
    node.run_polls(10, |_| true).unwrap();
    assert_eq!(node.list_states(), [(100, Linked)]);
}

#[test]
fn backfill_that_reaches_another_branch_reports_the_fork() {
    let mut node = Node::after_snapshot(&OTHER_BRANCH[..20], None);
    assert_eq!(node.run_polls(20, |_| true), Err(Fork { height: Height(20) }));
}

#[test]
fn block_that_no_linked_child_names_is_not_stored() {
    let mut node = Node::after_snapshot(&CHAIN[..10], None);
    node.run_polls(20, |height| height > 40).unwrap();
    for block in [&OTHER_BRANCH[39], &OTHER_BRANCH[20], &OTHER_BRANCH[10], &CHAIN[20], &CHAIN[10]] {
        node.deliver_answer(vec![block.clone()]).unwrap();
        assert_eq!(node.list_states(), [(10, Unlinked), (40, Missing), (100, Linked)]);
    }
}

#[test]
fn link_that_precedes_a_snapshot_is_void() {
    let mut node = Node::after_snapshot(&CHAIN[..99], None);
    let actions = node.run_step(History::poll_actions).unwrap();
    let [HistoryAction::Link(link)] = &actions[..] else { panic!("{actions:?}") };
    node.blocks.skip_blocks(Height(150));
    node.blocks.apply_link(link);
    node.run_polls(1, |_| false).unwrap();
    assert_eq!(node.list_states(), [(100, Unlinked), (150, Missing)]);
}

#[test]
fn block_that_no_peer_has_does_not_prevent_the_repair_of_another_gap() {
    let mut node = Node::after_snapshot(&CHAIN[..99], None);
    node.run_polls(1, |_| false).unwrap();
    node.remove_blocks(Height(5)..=Height(30));
    node.remove_blocks(Height(60)..=Height(70));
    node.run_polls(30, |height| height != 65).unwrap();
    assert_eq!(node.list_states(), [(59, Linked), (65, Missing), (100, Linked)]);
}

#[test]
fn declaration_links_only_the_blocks_below_its_id() {
    let mut node = Node::after_snapshot(&OTHER_BRANCH[..20], None);
    let is_held = |height| height > 40;
    node.declare_lost(21, 40, CHAIN[19].block.id());
    node.run_polls(20, is_held).unwrap();
    assert_eq!(node.list_states(), [(20, Unlinked), (40, Lost), (100, Linked)]);
    assert_eq!(node.blocks.get_archived_heights().last_height, Height(0));
    node.declare_lost(11, 40, CHAIN[9].block.id());
    node.run_polls(1, is_held).unwrap();
    assert_eq!(node.list_states(), [(10, Linked), (40, Lost), (100, Linked)]);
    assert_eq!(node.blocks.get_archived_heights().last_height, Height(100));
}

#[test]
fn backfill_continues_below_a_declaration_and_fetches_lost_blocks_that_return() {
    let mut node = Node::after_snapshot(&[], None);
    let is_held = |height| !(21..=40).contains(&height);
    assert_eq!(node.run_polls(60, is_held), Ok(()));
    assert_eq!(node.list_states(), [(40, Missing), (100, Linked)]);
    node.declare_lost(21, 40, CHAIN[19].block.id());
    assert_eq!(node.run_polls(60, is_held), Ok(()));
    assert_eq!(node.list_states(), [(20, Linked), (40, Lost), (100, Linked)]);
    assert_eq!(node.run_polls(60, |_| true), Ok(()));
    assert_eq!(node.list_states(), [(100, Linked)]);
}

#[test]
fn pruning_needs_a_recent_statement_of_each_archive() {
    let mut node = Node::after_snapshot(&[], Some(10));
    node.record_statement(1, 50);
    node.run_polls(6, |_| false).unwrap();
    node.record_statement(0, 99);
    node.run_polls(2, |_| false).unwrap();
    assert_eq!(node.blocks.pruned_height, Height(0));
    node.record_statement(1, 50);
    node.run_polls(1, |_| false).unwrap();
    assert_eq!(node.blocks.pruned_height, Height(50));
    // The retention limits the next round, and the checkpoint a shorter retention.
    for (retention_blocks, expected) in [(10, 90), (1, 95)] {
        let mut node = Node::after_snapshot(&[], Some(retention_blocks));
        (0..2).for_each(|index| node.record_statement(index, 99));
        node.run_polls(1, |_| false).unwrap();
        assert_eq!(node.blocks.pruned_height, Height(expected));
    }
}

/// Delivers the statements of archives that know of `first..=last` as lost, and lack those heights up to
/// `last_absent`. Returns the pruned height.
fn run_round(node: &mut Node, (first, last): (u64, u64), last_absent: u64) -> u64 {
    let mut archive = Node::after_snapshot(&[], None);
    archive.store_blocks(&CHAIN);
    archive.run_polls(1, |_| false).unwrap();
    archive.remove_blocks(Height(first)..=Height(last_absent));
    archive.declare_lost(first, last, CHAIN[first as usize - 2].block.id());
    let heights = archive.blocks.get_archived_heights();
    for archive in FIXTURE.chain.iter_node_ids(Role::Archive) {
        let heights = ArchivedHeights { store_id: archive.index.into(), ..heights };
        node.history.record_statement(archive, heights, node.now);
    }
    node.run_polls(1, |_| false).unwrap();
    node.blocks.pruned_height.0
}

#[test]
fn copy_of_a_block_that_is_declared_lost_is_pruned_only_once_the_archives_have_it() {
    let mut node = Node::after_snapshot(&CHAIN[30..99], Some(10));
    node.run_polls(1, |_| false).unwrap();
    assert_eq!(run_round(&mut node, (21, 40), 40), 0);
    node.declare_lost(21, 40, CHAIN[19].block.id());
    assert_eq!([40, 31, 30].map(|height| run_round(&mut node, (21, 40), height)), [30, 30, 90]);
}

#[test]
fn copy_that_a_snapshot_has_unlinked_is_kept_until_the_archives_know_the_correction() {
    let mut node = Node::after_snapshot(&CHAIN[..30], Some(10));
    node.declare_lost(21, 40, CHAIN[19].block.id());
    assert_eq!(run_round(&mut node, (21, 40), 40), 20);
    assert!(node.history.holds_lost_blocks());
    node.declare_lost(31, 40, CHAIN[29].block.id());
    assert_eq!(run_round(&mut node, (21, 40), 40), 20);
    assert_eq!(run_round(&mut node, (31, 40), 40), 90);
    assert!(!node.history.holds_lost_blocks());
}

#[test]
fn range_that_the_archives_have_recovered_is_pruned_although_a_later_one_is_lost() {
    let mut node = Node::after_snapshot(&CHAIN[..99], Some(10));
    node.run_polls(1, |_| false).unwrap();
    node.remove_blocks(Height(51)..=Height(60));
    node.lost_blocks = Vec::from([(21, 30), (51, 60)].map(|(first, last)| LostBlocks {
        first_height: Height(first),
        last_height: Height(last),
        previous_block_id: CHAIN[first as usize - 2].block.id(),
    }));
    node.blocks.set_lost_blocks(&node.lost_blocks);
    let complete = node.blocks.clone();
    let mut incomplete = complete.clone();
    incomplete.remove_blocks(Height(21)..=Height(21));
    for (second_archive, expected_height) in [(&incomplete, 20), (&complete, 90)] {
        for (index, blocks) in [(0, &complete), (1, second_archive)] {
            let archive = NodeId::new(Role::Archive, index);
            let heights =
                ArchivedHeights { store_id: index.into(), ..blocks.get_archived_heights() };
            node.history.record_statement(archive, heights, node.now);
        }
        node.run_polls(1, |_| false).unwrap();
        assert_eq!(node.blocks.pruned_height, Height(expected_height));
    }
}

#[test]
fn unlinked_blocks_are_pruned_only_once_a_child_confirms_them() {
    for (old_blocks, expected) in
        [(&CHAIN, Ok(())), (&OTHER_BRANCH, Err(Fork { height: Height(20) }))]
    {
        let mut node = Node::after_snapshot(&old_blocks[..20], Some(10));
        let mut run_round = |is_child_held| {
            (0..2).for_each(|index| node.record_statement(index, 99));
            node.run_polls(2, |height| is_child_held && height == 21)
                .map(|_| node.blocks.pruned_height)
        };
        assert_eq!(run_round(false), Ok(Height(0)));
        let result = run_round(true).and_then(|_| run_round(true));
        assert_eq!(result, expected.map(|()| Height(90)));
    }
}

#[test]
fn node_with_one_archive_fetches_its_pruned_blocks_while_its_disk_permits() {
    let mut node = Node::after_snapshot(&[], Some(10));
    (0..2).for_each(|index| node.record_statement(index, 99));
    node.run_polls(5, |_| true).unwrap();
    assert_eq!(node.list_states(), [(90, Pruned), (100, Linked)]);
    node.chain = FIXTURE.change_nodes(vec![NodeId::new(Role::Archive, 1)], Vec::new()).chain;
    node.remove_blocks(Height(91)..=Height(95));
    for (available_gib, expected_height) in [(9, 95), (49, 90), (50, 0)] {
        let (total_bytes, available_bytes) = (100 * GIB, available_gib * GIB);
        node.disk = DiskBudget { total_bytes, available_bytes, ..DiskBudget::UNLIMITED };
        node.run_polls(30, |_| true).unwrap();
        assert_eq!(node.blocks.count_missing_blocks(), expected_height);
        assert_eq!(node.history.is_backfill_paused(), expected_height > 0);
        assert_eq!(node.blocks.may_be_pruned(Height(90)), expected_height > 0);
    }
}

#[test]
fn member_index_is_deleted_before_the_backfill_stops() {
    let create_budget = |available_gib, member_gib, trade_gib| DiskBudget {
        total_bytes: 100 * GIB,
        available_bytes: available_gib * GIB,
        capacity_bytes: 100 * GIB,
        member_index_bytes: member_gib * GIB,
        trade_index_bytes: trade_gib * GIB,
    };
    let budgets = [21, 20, 14].map(|available_gib| create_budget(available_gib, 40, 0));
    let expected = [IndexBudget::Grow, IndexBudget::Hold, IndexBudget::Shrink];
    assert_eq!(budgets.map(|budget| budget.get_index_budget()), expected);
    assert!(budgets.iter().all(DiskBudget::permits_expired_blocks));
    // The space that a merge needs is not spare.
    assert!(!create_budget(14, 40, 5).permits_retained_blocks());
}

#[test]
fn nodes_on_one_file_system_keep_the_sum_of_their_transaction_reserves() {
    // The last case is a small node on a file system that other programs have filled.
    for (capacity_mib, own_mib, expected_mib) in [
        (40, 34, 6),
        (240, 35, 30),
        (100_000, 97_500, 2_500),
        (100_000, 12_187, 2_500),
        (1_000_000, 10, 96),
    ] {
        let create_budget = |available_mib: u64| DiskBudget {
            total_bytes: (own_mib + available_mib) << 20,
            available_bytes: available_mib << 20,
            capacity_bytes: capacity_mib << 20,
            ..DiskBudget::UNLIMITED
        };
        let [above, below] = [expected_mib, expected_mib - 1].map(create_budget);
        assert!(above.permits_trades() && !below.permits_trades(), "{above:?}");
        assert_eq!(above.get_index_budget(), IndexBudget::Shrink, "{above:?}");
    }
}

#[test]
fn archives_on_one_object_store_release_no_block() {
    let mut node = Node::after_snapshot(&CHAIN[..99], Some(10));
    node.run_polls(1, |_| true).unwrap();
    for (store_ids, expected_height) in [([7, 7], 0), ([7, 8], 50)] {
        for (index, store_id) in (0..).zip(store_ids) {
            let heights =
                ArchivedHeights { last_height: Height(50), store_id, ..Default::default() };
            node.history.record_statement(NodeId::new(Role::Archive, index), heights, node.now);
        }
        node.run_polls(1, |_| true).unwrap();
        assert_eq!(node.blocks.pruned_height, Height(expected_height));
        assert_eq!(node.history.has_shared_store(), expected_height == 0);
    }
}
