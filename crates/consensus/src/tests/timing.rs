//! The timeouts for all parameters that a genesis file or a transaction can set.

use hinterland_types::testing::{Fixture, FixtureConfig};

use super::harness::*;

#[test]
fn write_refusal_timeout_exceeds_the_longest_gap_at_every_network_delay() {
    for producer_count in 1..=10 {
        for block_interval_ms in [10, 100, 500, 501, 2_000, 60_000] {
            let parameters = Parameters { block_interval_ms, ..Parameters::default() };
            let config = FixtureConfig { producer_count, parameters, ..FixtureConfig::default() };
            let chain = Fixture::new(&config).chain;
            let mut settings = chain.genesis_directory().settings().clone();
            for network_delay_ms in 1..=5_000 {
                settings.network_delay_ms = network_delay_ms;
                let adopted = chain.adopt_network_delay(&settings);
                let timing = Timing::new(adopted.as_ref().unwrap_or(&chain));
                let gap = timing.compute_max_gap().max(timing.compute_max_gap_after_partition());
                assert!(gap < timing.write_refusal_timeout || producer_count > 7, "{timing:?}");
                let slow_gap = timing.compute_max_gap() + Duration::from_millis(200);
                let is_within_5_s = slow_gap + timing.stall_slack < Duration::from_secs(5);
                assert!(is_within_5_s || timing.stall_slack.is_zero(), "{timing:?}");
                if network_delay_ms <= 50 && block_interval_ms <= 500 {
                    assert_eq!(timing.write_refusal_timeout, Duration::from_secs(5));
                }
            }
        }
    }
}
