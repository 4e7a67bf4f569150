//! Which mechanisms a run has reached.

use std::collections::BTreeMap;

use hinterland_consensus::{Decision, Protocol};

use crate::Cluster;

/// How often each mechanism has acted, by name.
#[derive(Debug, Default, Clone, PartialEq, Eq)]
pub struct Coverage(pub BTreeMap<String, u64>);

impl Coverage {
    pub fn add_count(&mut self, mechanism: &str, count: u64) {
        *self.0.entry(mechanism.into()).or_default() += count;
    }

    /// Adds the totals of one process.
    pub(crate) fn add_process(&mut self, protocol: &dyn Protocol) {
        let counters = protocol.get_data_statistics().counters;
        for (mechanism, count) in [
            ("data: chunk received", counters.received_chunk_count),
            ("data: chunk received again", counters.duplicate_chunk_count),
            ("data: chunk forwarded", counters.forwarded_chunk_count),
            ("data: chunk announced", counters.announced_chunk_count),
            ("data: chunk evicted", counters.evicted_chunk_count),
            ("data: chunk requested", counters.chunk_request_count),
            ("data: payload index requested", counters.payload_index_request_count),
            ("data: batches requested", counters.batch_request_count),
            ("data: batch refused for overload", counters.refused_batch_count),
            ("data: block restricted to own stream", counters.stream_restriction_count),
        ] {
            self.add_count(mechanism, count);
        }
    }
}

impl Cluster {
    /// Returns how often the honest nodes have taken `decision`.
    pub fn count_decisions(&self, decision: Decision) -> u64 {
        self.decision_counts.get(&decision).copied().unwrap_or_default()
    }

    /// Covers the honest processes, stopped ones included, the links and the clients.
    pub fn compute_coverage(&self) -> Coverage {
        let mut coverage = self.stopped_coverage.clone();
        let honest_hosts = self.hosts.iter().filter(|host| host.is_honest);
        for process in honest_hosts.filter_map(|host| host.process.as_ref()) {
            coverage.add_process(process.protocol.as_ref());
        }
        for (decision, &count) in &self.decision_counts {
            let mechanism = format!("{}: {}", decision.get_kind(), decision.format_reason());
            coverage.add_count(&mechanism, count);
        }
        let attempt_blocks = self.final_blocks().iter().filter(|block| block.term.is_attempt());
        for block in attempt_blocks {
            let mechanism = match block.term.find_attempt_number() {
                Some(0) => "chain: block finalized in attempt 0",
                _ => "chain: block finalized in a later attempt",
            };
            coverage.add_count(mechanism, 1);
        }
        let links = self.link_statistics();
        let clients = self.client_statistics();
        for (mechanism, count) in [
            ("link: stream frame dropped", links.dropped_frame_count),
            ("link: packet retransmitted", links.retransmission_count),
            ("link: message late", links.late_message_count),
            ("client: batch refused in a stall", clients.stall_refusal_count as u64),
            ("client: batch resent", clients.resend_count as u64),
            ("chain: snapshot installed", self.get_snapshot_count() as u64),
            ("chain: block pruned", self.get_pruned_block_count()),
            ("chain: epoch ended", self.get_current_epoch().iter_epochs().len() as u64 - 1),
            ("chain: network restored", self.get_current_epoch().iter_restores().count() as u64),
            ("chain: evidence stored", self.checker.evidence.len() as u64),
        ] {
            coverage.add_count(mechanism, count);
        }
        coverage
    }
}
