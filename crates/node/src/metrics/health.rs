//! The metrics of the diagnosis, and of the node's disk, certificate and log.

use std::sync::atomic::Ordering;

use hinterland_api_types::{Diagnosis, ProblemKind};
use hinterland_types::{Chain, Timestamp};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;

use super::{Builder, FloatGauge, Gauge};
use crate::health::Disk;
use crate::logging::count_dropped_lines;

pub(crate) struct HealthMetrics {
    problems: [Gauge; ProblemKind::ALL.len()],
    problem_nodes: Family<[(&'static str, String); 2], Gauge>,
    available_validators: FloatGauge,
    quorum_threshold: Gauge,
    clock_offset_seconds: FloatGauge,
    disk_available_bytes: Gauge,
    disk_capacity_bytes: Gauge,
    current_write_seconds: FloatGauge,
    certificate_expiry: FloatGauge,
    dropped_log_lines: Counter,
}

impl HealthMetrics {
    pub(super) fn new(builder: &mut Builder) -> Self {
        let problems = builder.add_family("problem", "1 while the node diagnoses it", "kind");
        let metrics = Self {
            problems: ProblemKind::ALL.map(|kind| problems(&kind.to_string())),
            problem_nodes: builder.add("problem_node", "1 for each node that a problem names"),
            available_validators: builder.add("available_validators", "Validators that can vote"),
            quorum_threshold: builder.add("quorum_threshold", "Votes that a certificate needs"),
            clock_offset_seconds: builder
                .add("clock_offset_seconds", "System clock less the validators' median"),
            disk_available_bytes: builder.add("disk_available_bytes", "Free space for the data"),
            disk_capacity_bytes: builder
                .add("disk_capacity_bytes", "Size of the data's file system"),
            current_write_seconds: builder
                .add("current_write_seconds", "Duration so far of the running write"),
            certificate_expiry: builder
                .add("certificate_expiry_timestamp_seconds", "Expiry of the API certificate"),
            dropped_log_lines: builder
                .add("dropped_log_lines", "Lines that the log could not take"),
        };
        metrics.available_validators.set(f64::NAN);
        metrics.clock_offset_seconds.set(f64::NAN);
        metrics.certificate_expiry.set(f64::NAN);
        metrics
    }

    pub fn record_resources(&self, disk: &Disk, certificate_expiry: Option<Timestamp>) {
        self.disk_available_bytes.set(disk.available_bytes);
        self.disk_capacity_bytes.set(disk.capacity_bytes);
        self.current_write_seconds.set(disk.get_write_duration().as_secs_f64());
        self.certificate_expiry
            .set(certificate_expiry.map_or(f64::NAN, |time| time.0 as f64 / 1e3));
        self.dropped_log_lines.inner().store(count_dropped_lines(), Ordering::Relaxed);
    }

    pub fn record_diagnosis(&self, diagnosis: &Diagnosis, chain: &Chain) {
        let Diagnosis { problems, available_validator_count, clock_offset_ms, .. } = diagnosis;
        for (kind, gauge) in ProblemKind::ALL.into_iter().zip(&self.problems) {
            gauge.set(problems.iter().any(|problem| problem.kind == kind).into());
        }
        self.available_validators.set(available_validator_count.map_or(f64::NAN, |n| n as f64));
        self.quorum_threshold.set(chain.quorum_threshold() as u64);
        self.clock_offset_seconds.set(clock_offset_ms.map_or(f64::NAN, |ms| ms as f64 / 1e3));
    }

    pub(super) fn record_problem_nodes(&self, diagnosis: &Diagnosis) {
        self.problem_nodes.clear();
        for problem in &diagnosis.problems {
            for node in &problem.nodes {
                let labels = [("kind", problem.kind.to_string()), ("subject", node.to_string())];
                self.problem_nodes.get_or_create(&labels).set(1);
            }
        }
    }
}
