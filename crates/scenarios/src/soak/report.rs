//! The figures of a soak, and its verdict.

use std::fmt;
use std::time::Duration;

use hinterland_bench::Report;
use hinterland_types::{QuarterHour, Role};
use serde::Serialize;
use sysinfo::System;

use super::faults::SoakFault;
use super::follower::Findings;
use super::sampler::Sample;
use crate::check::{Check, Verdict, Violations};
use crate::history::History;

const MAX_VALIDATOR_MEMORY_MIB: f64 = 512.0;
const MAX_JOIN_S: f64 = 120.0;
/// Memory, disk and latency count as flat if the last third of the run is at most this much higher.
const MAX_GROWTH_RATIO: f64 = 1.1;

/// A row of `segments.csv`.
#[derive(Serialize)]
pub struct Segment {
    start_s: u64,
    settled_count: u64,
    p50_ms: Option<f64>,
    p99_ms: Option<f64>,
    missed_slot_count: u64,
    longest_gap_ms: u64,
    /// The machine's load average over the segment's last minute.
    load_average: Option<u32>,
    fault: Option<String>,
    recovery_s: Option<f64>,
    #[serde(skip)]
    failures: Vec<String>,
}

impl Segment {
    pub fn new(start_s: u64, report: &Report, fault: Option<(SoakFault, Duration)>) -> Self {
        let mut failures = report.failures.clone();
        let Report { settled_count, trade_count, .. } = *report;
        if settled_count != trade_count {
            failures.push(format!("{settled_count} of {trade_count} trades have settled"));
        }
        Self {
            start_s,
            settled_count,
            p50_ms: report.latency_ms.p50.map(f64::round),
            p99_ms: report.latency_ms.p99.map(f64::round),
            missed_slot_count: report.blocks.missed_slot_count,
            longest_gap_ms: report.blocks.longest_gap_ms,
            load_average: System::load_average().ok().map(|load| load.one.round() as u32),
            fault: fault.map(|(fault, _)| fault.to_string()),
            recovery_s: fault.map(|(_, time)| (time.as_secs_f64() * 10.0).round() / 10.0),
            failures,
        }
    }

    fn get_p99_ms(&self) -> f64 {
        self.p99_ms.unwrap_or(f64::INFINITY)
    }
}

impl fmt::Display for Segment {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { start_s, settled_count, longest_gap_ms, load_average, .. } = self;
        write!(
            formatter,
            "{start_s:5} s  settled={settled_count} p99_ms={} longest_gap_ms={longest_gap_ms} \
             load_average={}",
            self.get_p99_ms(),
            load_average.unwrap_or_default()
        )?;
        if let Some((fault, recovery_s)) = self.fault.as_ref().zip(self.recovery_s) {
            write!(formatter, "  {fault}, recovered in {recovery_s} s")?;
        }
        self.failures.iter().try_for_each(|failure| write!(formatter, "\n  FAILED {failure}"))
    }
}

/// A measured value and the greatest one that meets its target.
struct Target {
    description: String,
    value: f64,
    limit: f64,
}

pub struct SoakReport {
    pub violations: Violations,
    counts: String,
    targets: Vec<Target>,
}

impl SoakReport {
    pub(super) fn new(
        history: &History,
        Verdict { mut violations, final_chain, progress }: Verdict,
        findings: &Findings,
        segments: &[Segment],
        samples: &[Sample],
    ) -> Self {
        for Segment { start_s, failures, .. } in segments {
            let describe = |failure| format!("the segment at {start_s} s: {failure}");
            failures.iter().for_each(|f| violations.add(Check::EveryResultArrives, describe(f)));
        }
        for description in &findings.wrong_lookups {
            violations.add(Check::ReceiptIsKept, description.clone());
        }
        // Each of these trades has a proven result, so any further result is a second one.
        let settled_count: u64 = segments.iter().map(|segment| segment.settled_count).sum();
        let final_count: u64 = final_chain.iter_headers().map(|h| u64::from(h.trade_count)).sum();
        if final_count != settled_count {
            let description =
                format!("the chain has {final_count} final results; expected {settled_count}");
            violations.add(Check::ExactlyOnce, description);
        }
        let counts = format!(
            "trades={settled_count} blocks={} observations={} lookups={} resubmissions={} \
             longest_gap_ms={} quarter_hour_ms={}",
            final_chain.iter_headers().count(),
            history.observations.len(),
            findings.lookup_count,
            findings.resubmission_count,
            progress.find_longest_gap(history).1.as_millis(),
            QuarterHour::LENGTH_MS,
        );
        Self { violations, counts, targets: list_targets(segments, samples) }
    }

    pub fn has_missed_target(&self) -> bool {
        self.targets.iter().any(|target| target.value > target.limit)
    }
}

fn list_targets(segments: &[Segment], samples: &[Sample]) -> Vec<Target> {
    let validators: Vec<_> = samples.iter().filter(|s| s.node.role == Role::Validator).collect();
    let peak_memory_mib = validators.iter().map(|sample| sample.peak_memory_mib).max();
    let fault_free = segments.iter().filter(|segment| segment.fault.is_none());
    let latencies: Vec<_> = fault_free.map(Segment::get_p99_ms).collect();
    let create_target =
        |description: &str, value, limit| Target { description: description.into(), value, limit };
    let mut targets = vec![
        create_target(
            "peak memory of a validator in MiB",
            peak_memory_mib.map_or(f64::INFINITY, |mib| mib as f64),
            MAX_VALIDATOR_MEMORY_MIB,
        ),
        create_target(
            "median p99 without a fault in ms, in the last third against the first",
            compute_median_of_third(&latencies, 2),
            compute_median_of_third(&latencies, 0) * MAX_GROWTH_RATIO,
        ),
        create_target(
            "time until an empty validator votes in s",
            segments.last().and_then(|segment| segment.recovery_s).unwrap_or(f64::INFINITY),
            MAX_JOIN_S,
        ),
    ];
    for role in [Role::Validator, Role::Producer, Role::Archive] {
        let samples = samples.iter().filter(|sample| sample.node.role == role);
        let sizes =
            samples.map(|s| (s.memory_mib as f64, s.disk_mib.saturating_sub(s.filter_mib) as f64));
        let (memory_sizes, disk_sizes): (Vec<_>, Vec<_>) = sizes.unzip();
        for (resource, sizes) in [("memory", memory_sizes), ("disk", disk_sizes)] {
            targets.push(create_target(
                &format!(
                    "median {resource} of each {role} in MiB, in the last third against the second"
                ),
                compute_median_of_third(&sizes, 2),
                compute_median_of_third(&sizes, 1) * MAX_GROWTH_RATIO,
            ));
        }
    }
    targets
}

/// The thirds overlap if there are fewer than 3 `values`.
fn compute_median_of_third(values: &[f64], third_index: usize) -> f64 {
    let start = values.len() * third_index / 3;
    let mut third = values[start..(values.len() * (third_index + 1)).div_ceil(3)].to_vec();
    third.sort_by(f64::total_cmp);
    third.get(third.len() / 2).copied().unwrap_or(f64::INFINITY)
}

impl fmt::Display for SoakReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}\n{}", self.counts, self.violations)?;
        self.targets.iter().try_for_each(|Target { description, value, limit }| {
            let status = if value > limit { "MISSED" } else { "MET" };
            writeln!(formatter, "{status:6} {description}: {value:.0}; the limit is {limit:.0}")
        })
    }
}
