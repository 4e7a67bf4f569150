//! Validators that lie or fall behind.

use crate::support::*;

#[test]
fn certificates_form_on_time_while_33_validators_send_bad_and_duplicate_votes() -> TestResult {
    let config = ClusterConfig::for_devnet().with_fault((0..33).map(validator), Fault::Invalid);
    let mut cluster = start_cluster(config)?;
    cluster.run_for_ms(8_000)?;
    assert_eq!(get_status(&cluster, validator(99)).term, Term(0));
    assert_slots_filled(&cluster, &[]);
    cluster.run_until_converged()
}

#[test]
fn paused_validator_reports_its_lag_and_closes_it_under_load_every_time() -> TestResult {
    let mut cluster = start_cluster(ClusterConfig { load: FULL_LOAD, ..Default::default() })?;
    for _ in 0..2 {
        cluster.pause_process(validator(0));
        cluster.run_for_ms(6_000)?;
        cluster.restore_process(validator(0));
        let shows_lag = |cluster: &Cluster| {
            let status = get_status(cluster, validator(0));
            status.known_height.0 > status.finalized_height.0 + 5
        };
        assert!(cluster.run_until(SECOND, shows_lag)?);
        assert!(cluster.run_until(3 * SECOND, |cluster| get_lag(cluster, validator(0)) == 0)?);
    }
    cluster.run_until_converged()
}

#[test]
fn lying_and_stalling_peers_neither_set_the_sync_target_nor_block_catch_up() -> TestResult {
    // Three of the four validators that validator-2 is connected to are Byzantine.
    let byzantine = [validator(0), validator(1), validator(3)];
    let config = ClusterConfig { scripted_nodes: byzantine.to_vec(), ..create_config(10) };
    let mut cluster = start_cluster(config)?;
    cluster.run_for_ms(10_000)?;
    cluster.wipe_disk(validator(2));
    cluster.restore_process(validator(2));
    cluster.set_interceptor(move |Envelope { sender, message, .. }| {
        let is_response = matches!(message, Message::FinalizedBlocks(_));
        (!is_response || !byzantine.contains(&sender)).then_some(Duration::ZERO)
    });
    let block = cluster.final_blocks()[0].block.clone();
    let mut forged_qc = cluster.fixture().prove_finality(&block).certificate;
    forged_qc.data.justify_block.height = Height(1_000_000);
    forged_qc.data.block.height = Height(1_000_000);
    let outcomes = vec![Outcome::CreditRejected; block.header().confirmation_count as usize];
    let results = cluster.fixture().create_results(outcomes).into();
    let false_results =
        FinalizedBlock { proof: cluster.fixture().prove_finality(&block), block, results };
    for _ in 0..100 {
        cluster.inject_message(validator(0), validator(2), create_progress(forged_qc.clone()));
        let response = Message::FinalizedBlocks(vec![std::sync::Arc::new((&false_results).into())]);
        cluster.inject_message(validator(1), validator(2), response);
        cluster.run_for_ms(50)?;
        assert!(
            get_status(&cluster, validator(2)).known_height <= cluster.get_final_height().next()
        );
    }
    assert!(get_lag(&cluster, validator(2)) <= 1);
    cluster.run_until_converged()
}

#[test]
fn finality_resumes_within_5_s_after_a_needed_disk_was_blocked() -> TestResult {
    for duration_s in [5, 20, 120, 135, 150, 300] {
        let mut cluster = start_cluster(ClusterConfig { load: NO_LOAD, ..create_config(4) })?;
        cluster.kill_process(validator(0));
        cluster.block_disk(validator(1), duration_s * SECOND);
        cluster.run_for(duration_s * SECOND - SECOND / 1_000)?;
        let height = cluster.get_final_height();
        let has_resumed =
            cluster.run_until(5 * SECOND, |c| c.get_final_height().0 > height.0 + 2)?;
        assert!(has_resumed, "duration_s is {duration_s}");
    }
    Ok(())
}
