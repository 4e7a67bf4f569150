//! Runs a process's [`History`] on its simulated disk.

use std::sync::Arc;
use std::time::Duration;

use hinterland_consensus::{Event, SyncedBlock, select_verified_blocks};
use hinterland_history::{DiskBudget, Fork, History, HistoryAction, Observation, Retention};
use hinterland_types::{
    ArchivedHeights, BlockState, Directory, FinalizedBlock, Height, MIN_ARCHIVE_COUNT, NodeId, Role,
};

use crate::cluster::Cluster;
use crate::disk::{Disk, Record};
use crate::host::{Host, Input};
use crate::{HostId, Violation};

pub const IDLE_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A node polls this often while it has a gap, which paces the backfill.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
pub const STATEMENT_INTERVAL: Duration = Duration::from_secs(2);
/// A statement permits deletions for 5 s after its arrival, and may arrive up to 30 s after its timestamp,
/// which may be 20 s ahead.
const MAX_STATEMENT_EFFECT: Duration = Duration::from_secs(55);

impl Cluster {
    pub(crate) fn create_history(&self, node: NodeId) -> History {
        let block_count = self.config.retention_blocks.filter(|_| node.role != Role::Archive);
        let archives = self.chain().iter_node_ids(Role::Archive).filter(|_| block_count.is_some());
        History::new(Retention {
            block_count: block_count.unwrap_or(0),
            archives: Some(archives.collect()),
        })
    }

    /// Performs the actions of the host's history, and returns the event for its protocol.
    pub(crate) fn poll_history(&mut self, index: usize) -> Result<Option<Event>, Violation> {
        let mut event = None;
        for action in self.run_history_step(index, History::poll_actions)? {
            let record = match action {
                HistoryAction::Fetch(heights) => {
                    event = Some(Event::BlocksMissing { heights });
                    continue;
                }
                HistoryAction::Link(link) => Record::Link(link),
                HistoryAction::Prune(height) => {
                    self.check_pruning(index, height)?;
                    Record::Prune(height)
                }
                HistoryAction::Unprune => Record::Unprune,
                HistoryAction::Defer(_) => {
                    unreachable!("a simulated disk is unlimited")
                }
            };
            self.hosts[index].disk.append_record(record);
            self.sync_disk(index, None);
        }
        let has_gap = !self.hosts[index].disk.block_map.list_gaps().is_empty();
        let interval = if has_gap { POLL_INTERVAL } else { IDLE_POLL_INTERVAL };
        self.schedule_input(self.now() + interval, index, Input::PollHistory);
        Ok(event)
    }

    /// Returns the event with which an archive states what it holds.
    pub(crate) fn create_statement(&mut self, index: usize) -> Event {
        self.schedule_input(self.now() + STATEMENT_INTERVAL, index, Input::Scrub);
        let heights = self.hosts[index].disk.block_map.get_archived_heights();
        // Each host's disk is an object store of its own.
        Event::HistoryStored { heights: ArchivedHeights { store_id: index as u64, ..heights } }
    }

    pub(crate) fn repair_blocks(
        &mut self,
        index: usize,
        blocks: Vec<Arc<SyncedBlock>>,
        directory: &Directory,
    ) -> Result<(), Violation> {
        let blocks =
            select_verified_blocks(&self.hosts[index].get_process().chain, directory, &blocks);
        let repair =
            self.run_history_step(index, |history, view| history.select_repair(view, blocks))?;
        let Some(repair) = repair else { return Ok(()) };
        let host = &mut self.hosts[index];
        for finalized in repair.blocks {
            self.checker.check_final_block(host, &finalized)?;
            host.disk.append_record(Record::Finalized(Arc::new(finalized)));
        }
        host.disk.append_record(Record::Link(repair.link));
        self.sync_disk(index, None);
        Ok(())
    }

    fn run_history_step<T>(
        &mut self,
        index: usize,
        step: impl FnOnce(&mut History, &Observation) -> Result<T, Fork>,
    ) -> Result<T, Violation> {
        let now = self.hosts[index].read_clock(self.now()).monotonic;
        let host = &mut self.hosts[index];
        let (disk, process) = (&host.disk, host.process.as_mut().expect("the host runs a process"));
        let view = process.executor.get_view();
        let older_checkpoint = disk.checkpoints.iter().rev().nth(1);
        let observation = Observation {
            now,
            chain: &process.chain,
            blocks: &disk.block_map,
            read_header: &|height| Some(disk.finalized.get(&height)?.block.header().clone()),
            final_block: view.block(),
            lost_blocks: view.lost_blocks(),
            covered_height: older_checkpoint.map_or(Height(0), |stored| stored.get_height()),
            disk: DiskBudget::UNLIMITED,
        };
        let result = step(&mut process.history, &observation);
        result.map_err(|Fork { height }| Violation::ForkReported { node: host.id.node, height })
    }

    /// Each archive must hold every block that the host deletes, unless it has lost that block so
    /// recently that its last statement is still in effect.
    fn check_pruning(&mut self, index: usize, limit: Height) -> Result<(), Violation> {
        let (node, now) = (self.hosts[index].id.node, self.now());
        let archives = self.hosts.iter().filter(|host| host.id.node.role == Role::Archive);
        for (&height, finalized) in self.hosts[index].disk.finalized.range(..=limit) {
            let holders = archives.clone().filter(|archive| {
                let stored = archive.disk.finalized.get(&height);
                stored.is_some_and(|stored| stored.block.id() == finalized.block.id())
                    || archive
                        .loss_times
                        .get(&height)
                        .is_some_and(|&at| now < at + MAX_STATEMENT_EFFECT)
            });
            let copy_count = holders.count();
            if copy_count < MIN_ARCHIVE_COUNT {
                return Err(Violation::LastCopiesPruned { node, height, copy_count });
            }
            self.pruned_block_count += 1;
        }
        Ok(())
    }

    /// Applies `damage` to the disk of a host, and records when it has lost each final block.
    pub(crate) fn damage_disk(&mut self, index: usize, damage: impl FnOnce(&mut Disk)) {
        let now = self.now();
        let Host { disk, loss_times, .. } = &mut self.hosts[index];
        let heights = Vec::from_iter(disk.finalized.keys().copied());
        damage(disk);
        let lost_heights =
            heights.into_iter().filter(|height| !disk.finalized.contains_key(height));
        loss_times.extend(lost_heights.map(|height| (height, now)));
    }

    /// Returns the number of blocks that all nodes have deleted.
    pub fn get_pruned_block_count(&self) -> u64 {
        self.pruned_block_count
    }

    pub fn get_block_state(&self, host: impl Into<HostId>, height: Height) -> BlockState {
        self.hosts[self.find_host(host.into())].disk.block_map.get_state(height)
    }

    /// Stores `finalized` without a check, as a segment from a backup of another branch would.
    pub fn insert_stored_block(&mut self, host: impl Into<HostId>, finalized: FinalizedBlock) {
        let index = self.begin_disruption("insert a block into the log of", host);
        let disk = &mut self.hosts[index].disk;
        disk.append_record(Record::Finalized(Arc::new(finalized)));
        disk.sync_records(disk.record_count());
    }

    pub fn find_stored_block(
        &self,
        host: impl Into<HostId>,
        height: Height,
    ) -> Option<FinalizedBlock> {
        let disk = &self.hosts[self.find_host(host.into())].disk;
        disk.finalized.get(&height).map(|stored| (**stored).clone())
    }
}
