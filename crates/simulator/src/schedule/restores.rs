//! The backups and restores of a random schedule.

use std::time::Duration;

use hinterland_consensus::HistoryStore;
use hinterland_types::{Height, NodeId, Role};
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use super::Schedule;
use crate::{Backup, Cluster, HostId, Violation};

impl Schedule {
    /// Backs up some hosts, so that the backups of one restore have different ages.
    pub(super) fn take_backups(&mut self) -> Result<(), Violation> {
        if self.random.random() {
            self.cluster.run_until(Duration::from_secs(1), Cluster::has_unpublished_lock)?;
        }
        let probability = self.choose_item(&[0.2, 0.6, 1.0]);
        for index in 0..self.cluster.hosts.len() {
            if self.random.random_bool(probability) && self.has_all_blocks(index) {
                let id = self.cluster.hosts[index].id;
                self.backups.entry(id).or_default().push(self.cluster.back_up_disk(id));
            }
        }
        Ok(())
    }

    /// Every node must end with every block, so one that could hold the only state has no gap.
    fn has_all_blocks(&self, index: usize) -> bool {
        let disk = &self.cluster.hosts[index].disk;
        let checkpoint_height = disk.checkpoints.last().map(|stored| stored.get_height());
        let greatest_height = disk.finalized.keys().last().copied().max(checkpoint_height);
        disk.get_contiguous_height(Height(0)) >= greatest_height.unwrap_or_default()
    }

    /// Rolls a quorum back, may start it without a certificate, and restores the network. The nodes then
    /// start in a random order, and some have to obtain the certificate from the others.
    pub(super) fn restore_network(&mut self, hosts: &[HostId]) -> Result<(), Violation> {
        let mut lost_nodes = self.roll_back_hosts(hosts);
        if self.random.random_ratio(1, 3) {
            self.cluster.heal_cluster();
            self.cluster.run_for_ms(self.random.random_range(0..6_000))?;
            hosts.iter().for_each(|&host| self.cluster.kill_process(host));
        }
        for (index, host) in hosts.iter().enumerate() {
            if !lost_nodes.contains(&host.node) && !self.has_all_blocks(index) {
                self.cluster.restore_disk(*host, &Backup::default());
            }
        }
        lost_nodes.dedup();
        let start_height = self.cluster.certify_restore(&lost_nodes)?.start_block().height;

        let mut order = hosts.to_vec();
        order.shuffle(&mut self.random);
        let probability = self.choose_item(&[0.0, 0.5, 1.0]);
        for &host in &order {
            if host.node == NodeId::new(Role::Producer, 0) || self.random.random_bool(probability) {
                self.cluster.install_restore(host);
            }
        }
        let max_interval_ms = self.choose_item(&[1, 100, 1_500]);
        for &host in &order {
            self.cluster.restore_process(host);
            self.cluster.run_for_ms(self.random.random_range(0..max_interval_ms))?;
            if self.random.random_ratio(1, 10) {
                let host = self.choose_item(hosts);
                self.cluster.cut_power(host);
            }
        }
        // Until the blocks have spread, the loss of one disk could lose them.
        self.cluster.heal_cluster();
        self.cluster.remove_fault(NodeId::new(Role::Producer, 0));
        self.cluster.run_until_stored(start_height.next())
    }

    /// Returns the nodes that give no report: the faulty ones, and some that the operators cannot
    /// reach. Up to f validators and any other nodes keep their disks.
    fn roll_back_hosts(&mut self, hosts: &[HostId]) -> Vec<NodeId> {
        let mut lost_nodes = Vec::new();
        let intact_probability = self.choose_item(&[0.0, 0.0, 0.3]);
        let empty_probability = self.choose_item(&[0.0, 0.3]);
        let lost_probability = self.choose_item(&[0.0, 0.5, 1.0]);
        for (index, &host) in hosts.iter().enumerate() {
            self.cluster.kill_process(host);
            let is_dispensable = host.node.role != Role::Validator
                || self.plan.unreliable_validators.contains(&host.node);
            let is_intact = is_dispensable && self.random.random_bool(intact_probability);
            if !is_intact {
                let backup = self.backups.get(&host).and_then(|list| list.choose(&mut self.random));
                let backup = backup.filter(|_| !self.random.random_bool(empty_probability));
                self.cluster.restore_disk(host, backup.unwrap_or(&Backup::default()));
            }
            if !self.cluster.hosts[index].is_honest
                || (is_intact && self.random.random_bool(lost_probability))
            {
                lost_nodes.push(host.node);
            }
        }
        lost_nodes
    }
}
