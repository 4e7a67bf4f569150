use super::*;

#[test]
fn timeouts_and_genesis_change_only_if_over_32_nodes_share_a_core() {
    for (validator_count, core_count, expected_delay_ms) in
        [(100, 4, 50), (1_000, 32, 50), (100, 2, 395), (10_000, 1, 5_000)]
    {
        let mut options = DevnetOptions { validator_count, ..DevnetOptions::default() };
        let is_adapted = options.adapt_to_cores(core_count);
        assert_eq!(options.parameters.network_delay_ms, expected_delay_ms);
        assert_eq!(is_adapted, expected_delay_ms > 50);
        assert_eq!(is_adapted, options.genesis_delay > Duration::ZERO);
    }
}
