//! Traffic that arrives shortly before each slot, as that of many members who flush once per block.

use super::support::*;

const BURST_SIZE: usize = 6_000;

/// Sends `BURST_SIZE` trades of 113 bytes within 90 ms, from `lead_ms` before each of 8 slots. Returns how many of
/// the last three bursts have not entirely reached the block of their slot.
fn count_split_bursts(cluster: &mut Cluster, lead_ms: u64) -> Result<usize, Violation> {
    let mut bursts = Vec::new();
    for burst_index in 0..8 {
        run_into_next_slot(cluster, 500 - lead_ms)?;
        let mut batches = Vec::new();
        for index in 0..BURST_SIZE as u16 / 40 {
            let label = format!("{burst_index}-{index}");
            batches.push(create_batch(cluster, index % PARTICIPANT_COUNT, &label, 40));
            cluster.submit_batch(ProducerIndex(index % 7), batches[usize::from(index)].clone());
            cluster.run_for(Duration::from_micros(600))?;
        }
        bursts.push((cluster.get_current_slot().next(), batches));
    }
    cluster.run_for_ms(2_000)?;
    let is_whole = |(slot, batches): &(Slot, Vec<Arc<Batch>>)| {
        let mut blocks = cluster.final_blocks().iter().map(|entry| &entry.block);
        let block = blocks.find(|block| block.header().slot == *slot).expect("no slot is missed");
        batches.iter().all(|batch| block.batches().contains(batch))
    };
    Ok(bursts[5..].iter().filter(|burst| !is_whole(burst)).count())
}

fn start_lossless_cluster() -> Result<Cluster, Violation> {
    let mut config = TWO_REGIONS.create_config();
    config.link.packet_loss_probability = 0.0;
    TWO_REGIONS.start_cluster(config, 100)
}

/// Every acknowledgement takes 70 ms longer, as behind the queues of a burst.
#[test]
fn windows_hold_a_whole_block_that_arrives_within_a_round_trip() -> TestResult {
    let mut cluster = start_lossless_cluster()?;
    cluster.set_interceptor(|envelope| match envelope.message {
        Message::Data(DataMessage::Acknowledgement(_)) => Some(milliseconds(70)),
        _ => DELIVER,
    });
    assert_eq!(count_split_bursts(&mut cluster, 190)?, 0);
    Ok(())
}

/// One of the remaining validators acknowledges 200 ms late, as if its processor were busy.
#[test]
fn slowest_validator_of_a_bare_quorum_keeps_no_batch_out_of_a_block() -> TestResult {
    let mut cluster = start_lossless_cluster()?;
    (0..TWO_REGIONS.get_fault_threshold()).for_each(|index| cluster.kill_process(validator(index)));
    cluster.set_interceptor(|Envelope { sender, message, .. }| match message {
        Message::Data(DataMessage::Acknowledgement(_)) if sender == validator(15) => {
            Some(milliseconds(200))
        }
        _ => DELIVER,
    });
    assert_eq!(count_split_bursts(&mut cluster, 250)?, 0);
    Ok(())
}
