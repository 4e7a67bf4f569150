//! The probes of producers, whose round trips select the nodes for batches and for the feed.

use std::time::Instant;

use hinterland_client_core::probe::Probe;
use hinterland_client_core::router::Router;
use hinterland_types::{NodeId, ProducerIndex};
use tokio::task::JoinSet;

use crate::ChainReader;
use crate::feed::RoundTrips;
use crate::probe::probe_node;

pub(super) struct ProducerProbes {
    reader: ChainReader,
    /// The producers that are probed next, if their probes are due.
    pub candidates: Vec<ProducerIndex>,
    pub round_trips: RoundTrips,
    pub tasks: JoinSet<(NodeId, Option<Probe>)>,
    /// Runs after a probe has shown another `network_delay_ms` than the known directory.
    pub directory_read: JoinSet<()>,
}

impl ProducerProbes {
    pub fn new(reader: ChainReader, router: &Router) -> Self {
        let (round_trips, tasks, directory_read) = Default::default();
        Self { reader, candidates: router.list_producers(), round_trips, tasks, directory_read }
    }

    pub fn spawn_due_probes(&mut self, router: &mut Router) {
        for producer in self.candidates.drain(..) {
            if router.take_due_probe(producer, Instant::now()) {
                let is_first = router.count_probes(producer) == 1;
                self.tasks.spawn(probe_node(self.reader.clone(), producer.into(), is_first));
            }
        }
    }

    pub fn record_probe(&mut self, router: &mut Router, node: NodeId, probe: Option<Probe>) {
        let (Some(producer), Some(probe)) = (node.as_producer(), probe) else {
            return self.round_trips.send_modify(|all| _ = all.remove(&node));
        };
        let known_delay_ms = self.reader.get_directory().settings().network_delay_ms;
        if probe.network_delay_ms != known_delay_ms && self.directory_read.is_empty() {
            let reader = self.reader.clone();
            self.directory_read.spawn(async move { drop(reader.refresh_directory().await) });
        }
        router.record_probe(producer, probe);
        let round_trip = router.get_round_trip(producer);
        self.round_trips.send_modify(|all| _ = all.insert(node, round_trip));
    }
}
