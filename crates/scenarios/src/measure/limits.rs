//! What a benchmark expects of its measurement.

use super::Measurement;

/// Times are in milliseconds, traffic is in Mbit/s, and memory in MiB.
#[derive(Debug, Clone, Copy)]
pub enum Limit {
    P99(u32),
    MaxLatency(u32),
    SealToFinalP50(u32),
    SideP99(u32),
    SideMaxLatency(u32),
    LongestGap(u32),
    MinTradesPerSecond(u32),
    InterRegionTraffic(u32),
    ValidatorIngress(u32),
    ValidatorMillicores(u32),
    ValidatorMemory(u32),
    ValidatorBytesPerTrade(u32),
    NoQuotaExceeded,
    NoMissedSlot,
    NoTermChange,
    NoLaggingNode,
}

impl Limit {
    /// A figure that is infinite or was not measured is a miss.
    pub fn find_miss(self, measurement: &Measurement) -> Option<String> {
        let Measurement { blocks, traffic, side_latency_ms, usage, .. } = measurement;
        let (value, range) = match self {
            Self::P99(limit) => (measurement.latency_ms.p99, 0..=limit),
            Self::MaxLatency(limit) => (measurement.latency_ms.max, 0..=limit),
            Self::SealToFinalP50(limit) => (measurement.seal_to_final_ms.p50, 0..=limit),
            Self::SideP99(limit) => (side_latency_ms.and_then(|side| side.p99), 0..=limit),
            Self::SideMaxLatency(limit) => (side_latency_ms.and_then(|side| side.max), 0..=limit),
            Self::LongestGap(limit) => (Some(blocks.longest_gap_ms as f64), 0..=limit),
            Self::MinTradesPerSecond(limit) => {
                (Some(measurement.trades_per_s as f64), limit..=u32::MAX)
            }
            Self::InterRegionTraffic(limit) => (traffic.map(|t| t.inter_region_mbit_s), 0..=limit),
            Self::ValidatorIngress(limit) => {
                (traffic.map(|t| t.validator_ingress_mbit_s), 0..=limit)
            }
            Self::ValidatorMillicores(limit) => (Some(usage.validator_cores * 1e3), 0..=limit),
            Self::ValidatorMemory(limit) => (Some(usage.validator_memory_mib as f64), 0..=limit),
            Self::ValidatorBytesPerTrade(limit) => {
                (Some(usage.validator_bytes_per_trade as f64), 0..=limit)
            }
            Self::NoQuotaExceeded => (Some(measurement.quota_exceeded_count as f64), 0..=0),
            Self::NoMissedSlot => (Some(blocks.missed_slot_count as f64), 0..=0),
            Self::NoTermChange => (Some(measurement.term_increase as f64), 0..=0),
            Self::NoLaggingNode => {
                (measurement.lagging_node_count.map(|count| count as f64), 0..=0)
            }
        };
        let value = value.unwrap_or(f64::INFINITY);
        let is_met = (f64::from(*range.start())..=f64::from(*range.end())).contains(&value);
        (!is_met).then(|| format!("{self:?}: measured {value}"))
    }
}
