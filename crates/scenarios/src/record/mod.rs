//! Records what a network answers on its public HTTP API. It judges nothing.

mod audit;
pub(crate) mod http;
mod poller;

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use hinterland_provisioning::files::{PUBLIC_MODE, create_directory, create_json};
use hinterland_types::{EpochRegistry, Name, SigningKey, Timestamp, Token, Trade};
use rayon::prelude::*;
use ureq::tls::TlsConfig;

use self::audit::Auditor;
use self::http::{Endpoint, create_tls_config};
use self::poller::Poller;
use crate::history::{AUDIT_FILE, GENESIS_FILE, OBSERVATIONS_FILE, Observation, RESULTS_FILE};

const MAX_QUEUED_OBSERVATIONS: usize = 4_096;
const EPOCH_CHECK_INTERVAL: Duration = Duration::from_millis(100);

pub struct Recorder {
    /// The nodes of all its epochs are polled, at their `api_url`s.
    pub epochs: EpochRegistry,
    pub auditor_token: Token,
    /// The participants that sign probe batches. Without any, writes are not probed.
    pub probe_keys: Vec<(Name, SigningKey)>,
    /// Each poll looks up a random one of these, if there are any.
    pub lookup_trades: Vec<Trade>,
    /// The PEM certificates that `https` endpoints must chain to.
    pub tls_roots_pem: Option<Vec<u8>>,
}

impl Recorder {
    /// Polls every node while `run` executes and until all have caught up, then downloads the
    /// audit. `run` must leave every node running and honest.
    pub fn record_history<T>(
        &self,
        directory: &Path,
        run: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let epochs = &self.epochs;
        create_directory(directory)?;
        create_json(&directory.join(GENESIS_FILE), epochs.get_chain().genesis(), PUBLIC_MODE)?;
        let observations_file = create_file(&directory.join(OBSERVATIONS_FILE))?;
        let tls = create_tls_config(self.tls_roots_pem.as_deref())?;
        let list_endpoints = || self.list_endpoints(&tls);

        let is_stopped = AtomicBool::new(false);
        let (output, auditor, end) = thread::scope(|scope| {
            let (sender, receiver) = sync_channel(MAX_QUEUED_OBSERVATIONS);
            let writer = scope.spawn(|| write_observations(receiver, observations_file));
            scope.spawn(|| self.poll_nodes(&tls, sender, &is_stopped));
            let result = run().map(|output| {
                // The audit repeats this request, and records a failure.
                list_endpoints().par_iter().for_each(|e| drop(e.fetch_epochs(epochs)));
                (output, Auditor::wait_for_catch_up(epochs, list_endpoints()), Timestamp::now())
            });
            is_stopped.store(true, Ordering::Relaxed);
            writer.join().expect("the writer does not panic").and(result)
        })?;

        let mut results_file = create_file(&directory.join(RESULTS_FILE))?;
        let audit = auditor.download_audit(end, &mut results_file)?;
        results_file.flush()?;
        create_json(&directory.join(AUDIT_FILE), &audit, PUBLIC_MODE)?;
        Ok(output)
    }

    /// Lists the nodes of the latest known epoch.
    pub(crate) fn list_endpoints(&self, tls: &TlsConfig) -> Vec<Endpoint> {
        let chain = self.epochs.get_chain();
        let nodes = chain.nodes().iter();
        nodes
            .map(|(id, node)| Endpoint::new(id, &node.api_url, &self.auditor_token, tls.clone()))
            .collect()
    }

    /// Polls each node from the epoch that adds it until `is_stopped` is set.
    pub(crate) fn poll_nodes(
        &self,
        tls: &TlsConfig,
        sender: SyncSender<Observation>,
        is_stopped: &AtomicBool,
    ) {
        let Self { epochs, probe_keys, lookup_trades, .. } = self;
        let chain = &epochs.get_chain();
        let mut polled_nodes = BTreeSet::new();
        thread::scope(|scope| {
            while !is_stopped.load(Ordering::Relaxed) {
                let epoch = epochs.get_chain().epoch();
                let endpoints = self.list_endpoints(tls);
                let node_count = endpoints.len();
                for (index, endpoint) in endpoints.into_iter().enumerate() {
                    if polled_nodes.insert(endpoint.node) {
                        let observations = sender.clone();
                        let poller = Poller {
                            chain,
                            epochs,
                            endpoint,
                            probe_keys,
                            lookup_trades,
                            observations,
                        };
                        scope.spawn(move || poller.poll_node(index, node_count, is_stopped));
                    }
                }
                while !is_stopped.load(Ordering::Relaxed) && epochs.get_chain().epoch() == epoch {
                    thread::sleep(EPOCH_CHECK_INTERVAL);
                }
            }
        });
    }
}

fn create_file(path: &Path) -> Result<BufWriter<File>> {
    let file = File::create_new(path).with_context(|| format!("cannot create {}", path.display()));
    file.map(BufWriter::new)
}

fn write_observations(receiver: Receiver<Observation>, mut file: BufWriter<File>) -> Result<()> {
    for observation in receiver {
        serde_json::to_writer(&mut file, &observation)?;
        file.write_all(b"\n")?;
    }
    Ok(file.flush()?)
}
