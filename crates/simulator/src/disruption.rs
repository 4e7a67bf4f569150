//! Faults of single hosts. Each method does nothing if the host is already in the requested state.

use std::fmt;
use std::time::Duration;

use hinterland_types::{Height, NodeId};
use rand::RngExt;

use crate::{Cluster, HostId};

/// How long peers keep a connection to a machine that has lost power.
const IDLE_TIMEOUT: Duration = Duration::from_secs(3);

impl Cluster {
    /// Kills the process. Its peers see their connections close, and its writes survive.
    pub fn kill_process(&mut self, host: impl Into<HostId>) {
        let index = self.begin_disruption("kill", host);
        self.stop_process(index, self.hosts[index].disk.record_count(), Duration::ZERO);
    }

    /// Stops the host silently. A random suffix of its unsynced writes is lost.
    pub fn cut_power(&mut self, host: impl Into<HostId>) {
        let index = self.begin_disruption("cut power of", host);
        let disk = &self.hosts[index].disk;
        let record_count = self.random.random_range(disk.synced_count()..=disk.record_count());
        self.stop_process(index, record_count, IDLE_TIMEOUT);
    }

    /// Kills the process and empties its disk.
    pub fn wipe_disk(&mut self, host: impl Into<HostId>) {
        let index = self.begin_disruption("wipe disk of", host);
        self.lose_records(index, 0);
    }

    /// Kills the process and returns its disk to a random earlier state.
    pub fn roll_back_disk(&mut self, host: impl Into<HostId>) {
        let index = self.begin_disruption("roll back disk of", host);
        let synced_count = self.hosts[index].disk.synced_count();
        let record_count = self.random.random_range(synced_count.min(1)..=synced_count);
        self.lose_records(index, record_count);
    }

    pub fn corrupt_block(&mut self, host: impl Into<HostId>, height: Height) {
        let index = self.begin_disruption(&format!("corrupt height {height} of"), host);
        self.damage_disk(index, |disk| disk.corrupt_block(height));
    }

    /// Starts the process if it has stopped, and resumes it if it is paused. The twin of an honest
    /// node stays stopped, because [`Self::remove_fault`] has retired it.
    pub fn restore_process(&mut self, host: impl Into<HostId>) {
        let id = host.into();
        let index = self.find_host(id);
        let is_retired = id.is_twin && self.hosts[self.find_host(id.node.into())].is_honest;
        if is_retired || self.hosts[index].is_responsive() {
            return;
        }
        self.begin_disruption("restore", id);
        let Some(process) = &mut self.hosts[index].process else {
            return self.start_process(index);
        };
        for input in process.backlog.take().into_iter().flatten() {
            self.schedule_input(self.now(), index, input);
        }
        self.hosts[index].undisturbed_since = self.now();
        self.connect_peers(index, 0..self.hosts.len());
    }

    /// Freezes the process. Its connections stay open and its clocks keep running.
    pub fn pause_process(&mut self, host: impl Into<HostId>) {
        let index = self.begin_disruption("pause", host);
        if let Some(process) = &mut self.hosts[index].process {
            process.backlog.get_or_insert_default();
        }
    }

    /// Lets no sync of a running process finish for `duration`.
    pub fn block_disk(&mut self, host: impl Into<HostId>, duration: Duration) {
        let index = self.begin_disruption("block disk of", host);
        let released_at = self.now() + duration;
        self.hosts[index].get_process().disk_busy_until = released_at;
        self.hosts[index].undisturbed_since = released_at;
    }

    /// Sets the wall clock to `offset_ms` ahead of the true time.
    pub fn set_clock_offset(&mut self, host: impl Into<HostId>, offset_ms: i64) {
        let index = self.begin_disruption(&format!("set clock offset {offset_ms} ms on"), host);
        self.hosts[index].clock_offset_ms = offset_ms;
        self.hosts[index].undisturbed_since = self.now();
    }

    /// Restarts `node` as an honest node without a twin.
    pub fn remove_fault(&mut self, node: NodeId) {
        self.find_hosts(node).for_each(|index| self.kill_process(self.hosts[index].id));
        let index = self.begin_disruption("remove fault of", node);
        self.hosts[index].fault = None;
        self.hosts[index].is_honest = true;
        self.start_process(index);
    }

    /// Heals the partitions, restores the configured link quality and bandwidth, every process except twins,
    /// and corrects the clocks that are too far off. Fault modes stay.
    pub fn heal_cluster(&mut self) {
        self.set_link_quality(self.config.link);
        self.heal_partitions();
        for index in 0..self.hosts.len() {
            let id = self.hosts[index].id;
            self.links.set_bandwidth(index, self.config.get_bandwidth());
            if !id.is_twin {
                self.restore_process(id);
            }
            if !self.hosts[index].has_correct_clock() {
                self.set_clock_offset(id, 0);
            }
        }
    }

    fn lose_records(&mut self, index: usize, record_count: usize) {
        self.stop_process(index, record_count, Duration::ZERO);
        self.checker.record_data_loss(self.hosts[index].id.node);
    }

    fn stop_process(&mut self, index: usize, record_count: usize, detection_time: Duration) {
        self.damage_disk(index, |disk| disk.truncate_records(record_count));
        let host = &mut self.hosts[index];
        if let Some(process) = host.process.take() {
            if host.is_honest {
                self.stopped_coverage.add_process(process.protocol.as_ref());
            }
            host.incarnation += 1;
            self.drop_connections(index, detection_time);
            if self.hosts.iter().all(|host| host.process.is_none()) {
                self.checker.record_network_stop();
            }
        }
    }

    /// Traces a disruption of `host`, and returns the index of the host.
    pub(crate) fn begin_disruption(&mut self, verb: &str, host: impl Into<HostId>) -> usize {
        let host = host.into();
        self.trace_disruption(format_args!("{verb} {host:?}"));
        self.find_host(host)
    }

    pub(crate) fn trace_disruption(&self, description: fmt::Arguments) {
        self.trace.print_line(self.now(), format_args!("*** {description}"));
    }
}
