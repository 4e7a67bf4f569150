//! What the heartbeats of one peer have shown. Times are readings of the own monotonic clock.

use std::collections::VecDeque;
use std::sync::Arc;

use hinterland_api_types::Unavailability;

use super::clock::{Offset, convert_timestamp, limit_milliseconds};
use super::cluster_health::ClusterHealth;
use super::heartbeat::{Heartbeat, SelfReport};

/// The number of a peer's latest processes that are recognised when they return.
const MAX_PROCESS_COUNT: usize = 4;
/// How long a key counts as duplicated after its processes last replaced each other.
const DUPLICATE_LIFETIME_MS: i64 = 10_000;

#[derive(Default)]
pub(super) struct Peer {
    pub session: Option<Session>,
    /// The latest is last.
    process_ids: VecDeque<u64>,
    duplicated_at_ms: Option<i64>,
}

#[derive(Default)]
pub(super) struct Session {
    /// When the latest heartbeat arrived.
    pub received_at_ms: i64,
    pub replied_at_ms: Option<i64>,
    pub report: Option<SelfReport>,
    /// How far the peer's system clock is ahead of the own monotonic clock.
    pub clock: Option<Offset>,
    pub cluster_health: Option<(u64, Arc<ClusterHealth>)>,
    /// The version of the own `ClusterHealth` that the peer holds.
    pub held_cluster_health_version: Option<u64>,
    /// Added to the own monotonic clock, it gives `echo_ms` of the next heartbeat.
    pub echo_offset_ms: Option<i64>,
}

impl Peer {
    pub fn record_heartbeat(&mut self, heartbeat: Heartbeat, now_ms: i64) {
        self.record_process(heartbeat.report.process_id, now_ms);
        let Some(session) = &mut self.session else { return };
        session.clock = heartbeat.echo_ms.map(|echo_ms| {
            let round_trip_ms = (now_ms - limit_milliseconds(echo_ms)).max(0);
            let min_ms = convert_timestamp(heartbeat.system_time) - now_ms;
            Offset { min_ms, max_ms: min_ms + round_trip_ms }
        });
        session.received_at_ms = now_ms;
        session.echo_offset_ms = Some(limit_milliseconds(heartbeat.sent_at_ms) - now_ms);
        session.held_cluster_health_version = heartbeat.held_cluster_health_version;
        session.cluster_health = heartbeat.cluster_health.or(session.cluster_health.take());
        session.report = Some(heartbeat.report);
    }

    /// A restart replaces a process for ever, so one that returns runs beside its replacement.
    fn record_process(&mut self, process_id: u64, now_ms: i64) {
        if self.process_ids.back() == Some(&process_id) {
            return;
        }
        if self.process_ids.contains(&process_id) {
            self.duplicated_at_ms = Some(now_ms);
        }
        self.process_ids.retain(|&known_id| known_id != process_id);
        if self.process_ids.len() == MAX_PROCESS_COUNT {
            self.process_ids.pop_front();
        }
        self.process_ids.push_back(process_id);
    }

    pub fn is_duplicated(&self, now_ms: i64) -> bool {
        self.duplicated_at_ms.is_some_and(|at_ms| now_ms - at_ms < DUPLICATE_LIFETIME_MS)
    }

    /// Returns the session and its report, if a heartbeat has arrived since `oldest_ms`.
    pub fn get_live_session(
        &self,
        oldest_ms: i64,
    ) -> Result<(&Session, &SelfReport), Unavailability> {
        let session = self.session.as_ref().ok_or(Unavailability::Disconnected)?;
        let report = session.report.as_ref().filter(|_| session.received_at_ms >= oldest_ms);
        Ok((session, report.ok_or(Unavailability::Unresponsive)?))
    }
}

#[cfg(test)]
mod tests {
    use hinterland_types::Timestamp;

    use super::*;

    fn create_heartbeat(system_time_ms: u64, echo_ms: i64) -> Heartbeat {
        Heartbeat {
            report: SelfReport::default(),
            system_time: Timestamp(system_time_ms),
            sent_at_ms: echo_ms,
            echo_ms: Some(echo_ms),
            held_cluster_health_version: None,
            cluster_health: None,
        }
    }

    fn measure_clock(heartbeat: Heartbeat, now_ms: i64) -> Offset {
        let mut peer = Peer { session: Some(Session::default()), ..Peer::default() };
        peer.record_heartbeat(heartbeat, now_ms);
        peer.session.unwrap().clock.unwrap()
    }

    #[test]
    fn the_round_trip_bounds_the_clock_reading() {
        let clock = measure_clock(create_heartbeat(9_000, 920), 1_000);
        assert_eq!(clock, Offset { min_ms: 8_000, max_ms: 8_080 });
    }

    #[test]
    fn extreme_times_do_not_overflow() {
        let past = measure_clock(create_heartbeat(0, i64::MAX), 1_000);
        let future = measure_clock(create_heartbeat(u64::MAX, i64::MIN), 1_000);
        assert!(future.subtract(past).estimate_ms() > 0 && past.subtract(future).estimate_ms() < 0);
    }
}
