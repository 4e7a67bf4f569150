//! Memory stays bounded during a stall and under a flood. Allocations are counted per thread.

use hinterland_consensus::{Progress, Timeout};

use crate::support::*;

const MAX_GROWTH_BYTES: i64 = 1024 * 1024;

/// Asserts that the second of two runs of `run_phase` retains little more memory.
fn assert_flat_memory(mut run_phase: impl FnMut() -> TestResult) -> TestResult {
    run_phase()?;
    let mut result = Ok(());
    let growth_bytes = allocation_counter::measure(|| result = run_phase()).bytes_current;
    assert!(growth_bytes < MAX_GROWTH_BYTES, "memory grew by {growth_bytes} bytes");
    result
}

#[test]
fn memory_stays_flat_during_a_long_stall_while_clients_resend() -> TestResult {
    let mut cluster = start_cluster(ClusterConfig { load: FULL_LOAD, ..Default::default() })?;
    (0..2).for_each(|index| cluster.kill_process(validator(index)));
    cluster.run_for_ms(1_000)?;
    cluster.set_load(NO_LOAD);
    assert_flat_memory(|| cluster.run_for(150 * SECOND))?;
    cluster.heal_cluster();
    cluster.run_until_converged()
}

/// The leader cannot tell that the quorum is gone, because the connections stay open.
#[test]
fn stall_with_paused_validators_creates_no_blocks_and_keeps_memory_flat() -> TestResult {
    for is_standby in [false, true] {
        let mut cluster = start_cluster(ClusterConfig { load: FULL_LOAD, ..Default::default() })?;
        if is_standby {
            let leaders = cluster.chain().iter_node_ids(Role::Leader);
            leaders.for_each(|node| cluster.kill_process(node));
            cluster.run_for_ms(2_000)?;
        }
        (0..2).for_each(|index| cluster.pause_process(validator(index)));
        cluster.run_for_ms(1_000)?;
        cluster.set_load(NO_LOAD);
        cluster.run_for_ms(5_000)?;
        cluster.set_interceptor(move |envelope| {
            let is_block = envelope.message.find_block_header().is_some();
            assert!(!is_block, "a block was sent; is_standby is {is_standby}");
            Some(Duration::ZERO)
        });
        assert_flat_memory(|| cluster.run_for(30 * SECOND))?;
        cluster.set_interceptor(|_| Some(Duration::ZERO));
        cluster.heal_cluster();
        cluster.run_until_converged()?;
    }
    Ok(())
}

/// Sends messages that are validly signed for `index`, each with a new view, term or digest.
fn inject_flood(cluster: &mut Cluster, proposal: &hinterland_consensus::Proposal, index: u64) {
    let fixture = cluster.fixture();
    let chain = cluster.chain();
    let mut data = proposal.signed.data;
    data.block.id = BlockId(Hash::of_value("flood", &index).0);
    data.view.round.0 += index % 2 * index;
    let voting_key = fixture.node_keys[&validator(0)].voting_key.as_ref().unwrap();
    let vote = Message::Vote(Vote { data, share: chain.sign_share(voting_key, &data) }.into());
    let term = Term(index + 1);
    let share = chain.sign_share(voting_key, &TimeoutData { epoch: chain.epoch(), term });
    let high_qc = proposal.justify.clone();
    let progress = Progress { high_qc, finalizing_qc: None, timeout_certificate: None };
    let timeout = Message::Timeout(Timeout { term, share, progress }.into());
    let parent = &cluster.final_blocks().last().expect("a block is final").block;
    let header = BlockHeader {
        height: parent.header().height.next(),
        slot: Slot(parent.header().slot.0 + 1 + index % 3),
        parent_id: if index.is_multiple_of(2) { parent.id() } else { data.block.id },
        producer: ProducerIndex(0),
        attempt: index as u32,
        payload_root: compute_payload_root(&[]),
        ..parent.header().clone()
    };
    let messages = [
        (validator(0), leader(1), vote.clone()),
        (validator(0), leader(0), vote),
        (validator(0), leader(1), timeout),
        (leader(0), validator(1), sign_proposal(cluster, proposal, data)),
        (producer(0), validator(1), Message::Block(fixture.sign_block(header, Vec::new()))),
    ];
    for (sender, recipient, message) in messages {
        cluster.inject_message(sender, recipient, message);
    }
}

#[test]
fn memory_stays_flat_while_valid_keys_flood_views_terms_and_digests() -> TestResult {
    let scripted_nodes = list_nodes(0..1, 0..1, 0..1);
    let mut cluster = Cluster::new(ClusterConfig { scripted_nodes, ..Default::default() });
    let log = record_messages(&mut cluster);
    cluster.run_for_ms(3_000)?;
    let proposal = log.borrow().proposals.last().expect("leader-0 has proposed").clone();
    let mut indexes = 0..;
    assert_flat_memory(|| {
        for index in indexes.by_ref().take(20_000) {
            inject_flood(&mut cluster, &proposal, index);
            cluster.run_for(Duration::from_micros(50))?;
        }
        Ok(())
    })?;
    cluster.run_until_converged()
}
