//! The requests of the participants' clients to the producers. Each has its own connection.

use std::sync::Arc;

use hinterland_client_core::dispatcher::{Request, RequestId};
use hinterland_client_core::probe::Probe;
use hinterland_client_core::router::Reply;
use hinterland_types::{Batch, BatchId, ProducerIndex, SubmissionError};

use super::CoreEvent;
use crate::Cluster;

/// A request that has no reply yet.
pub(super) struct OpenRequest {
    participant: u16,
    id: RequestId,
    batch_id: BatchId,
    is_remote: bool,
}

impl Cluster {
    /// Probes `producer` if that is due. The answer takes no time.
    pub(super) fn probe_producer(&mut self, participant: u16, producer: ProducerIndex) {
        let time = self.now();
        let client = self.get_core_client(participant);
        let sent = client.read_clock(time);
        if !client.dispatcher.router.take_due_probe(producer, sent.instant)
            || !self.knows_producer(participant, producer)
        {
            return;
        }
        let mut hosts = self.find_hosts(producer.into());
        let Some(host) = hosts.find(|&host| self.hosts[host].is_responsive()) else { return };
        let is_remote = self.is_remote_producer(participant, producer);
        let [outward, back] = [(); 2].map(|()| self.sample_distance(is_remote));
        let node_time = self.hosts[host].read_clock(time + outward).wall;
        let delay_ms = self.chain().parameters().network_delay_ms;
        let probe = Probe::new(sent, sent.instant + outward + back, node_time, delay_ms);
        self.get_core_client(participant).dispatcher.router.record_probe(producer, probe);
    }

    pub(super) fn send_core_request(&mut self, participant: u16, request: Request) {
        let Request { id, producer, body, max_duration } = request;
        if !self.knows_producer(participant, producer) {
            let delay = self.sample_delay();
            return self.schedule_core_event(delay, CoreEvent::Unreachable { participant, id });
        }
        let batch: Arc<Batch> = borsh::from_slice(&body).expect("the client encodes a batch");
        let batch_id = batch.id();
        let is_resend = !self.get_core_client(participant).sent_batches.insert(batch_id);
        self.clients.statistics.resend_count += usize::from(is_resend);
        let is_remote = self.is_remote_producer(participant, producer);
        let delay = self.sample_distance(is_remote)
            + self.get_pacing_time(is_remote, body.len())
            + self.sample_retransmission(is_remote, body.len());
        let request_id = self.send_request(producer, batch, |_| delay);
        let request = OpenRequest { participant, id, batch_id, is_remote };
        self.clients.core.requests.insert(request_id, request);
        // A host without a process refuses the connection.
        let timeout = match self.is_running(producer.into()) {
            true => max_duration,
            false => 2 * self.sample_distance(is_remote),
        };
        self.schedule_core_event(timeout, CoreEvent::Reply { request_id, reply: Reply::Failed });
    }

    /// Returns false if `request_id` is not that of a core client's open request.
    pub(in crate::clients) fn forward_answer(
        &mut self,
        request_id: u64,
        result: &Result<(), SubmissionError>,
    ) -> bool {
        let Some(&OpenRequest { is_remote, .. }) = self.clients.core.requests.get(&request_id)
        else {
            return false;
        };
        let reply = match result {
            Ok(()) => Reply::Accepted,
            Err(SubmissionError::Overloaded { .. }) => Reply::Overloaded,
            Err(_) => Reply::Failed,
        };
        let delay = self.sample_distance(is_remote);
        self.schedule_core_event(delay, CoreEvent::Reply { request_id, reply });
        true
    }

    /// Only the first reply to a request counts.
    pub(super) fn receive_reply(&mut self, request_id: u64, reply: Reply) {
        let Some(request) = self.clients.core.requests.remove(&request_id) else { return };
        if reply == Reply::Overloaded {
            self.get_core_client(request.participant).sent_batches.remove(&request.batch_id);
        }
        self.deliver_reply(request.participant, request.id, reply);
    }

    pub(super) fn deliver_reply(&mut self, participant: u16, id: RequestId, reply: Reply) {
        let time = self.now();
        let client = self.get_core_client(participant);
        let now = client.read_clock(time);
        client.dispatcher.handle_reply(now, id, reply, now.instant);
        self.poll_participant(participant);
    }
}
