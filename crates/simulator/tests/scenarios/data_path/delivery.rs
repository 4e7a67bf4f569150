//! Measures the latency and the traffic of delivery: `-- --ignored --nocapture delivery::`.

use rayon::prelude::*;

use super::support::*;

const DURATION_S: u32 = 3;

fn measure_delivery(is_poor: bool, trades_per_s: u32, dead_count: u16) -> TestResult {
    let size = Size { validator_count: 100, region_count: 4 };
    let mut config = size.create_config();
    config.link.packet_loss_probability = if is_poor { 0.005 } else { 0.001 };
    let mut cluster = size.start_cluster(config, 100)?;
    for node in list_nodes(0..3, 0..7, 0..0).into_iter().filter(|_| is_poor) {
        cluster.set_bandwidth(node, Bandwidth::from_mbit_per_s(100));
    }
    let market = Market::new(0..PARTICIPANT_COUNT, trades_per_s);
    cluster.add_market(Market { trade_id_length: 42, ..market });
    cluster.run_for_ms(2_000)?;
    (0..dead_count).for_each(|index| cluster.kill_process(validator(index)));
    let start = cluster.now();
    // The bytes and the messages that the live validators receive, and the bytes that the producers send.
    let totals = Rc::new(RefCell::new([0; 3]));
    let shared_totals = totals.clone();
    cluster.set_interceptor(move |Envelope { sender, recipient, message, .. }| {
        let length = borsh::object_length(message).unwrap();
        let is_live =
            usize::from(recipient.role == Role::Validator && recipient.index >= dead_count);
        let mut totals = shared_totals.borrow_mut();
        totals[0] += length * is_live;
        totals[1] += is_live;
        totals[2] += length * usize::from(sender.role == Role::Producer);
        DELIVER
    });
    cluster.run_for(DURATION_S * SECOND)?;
    let [received, messages, sent] =
        totals.take().map(|total| total as f64 / f64::from(DURATION_S));
    cluster.stop_load();
    cluster.run_for_ms(2_000)?;
    let live_count = f64::from(100 - dead_count);
    println!(
        "poor {is_poor}, {trades_per_s}/s, {dead_count} dead: p99 {} ms, validator {:.1} Mbit/s and \
         {:.0} messages/s, producer {:.1} Mbit/s",
        cluster.compute_p99_latency(|trade| trade.created_at >= start).as_millis(),
        received * 8e-6 / live_count,
        messages / live_count,
        sent * 8e-6 / 7.0
    );
    Ok(())
}

#[test]
#[ignore = "a measurement, which takes minutes"]
fn measure_full_size() -> TestResult {
    (0..8u16).into_par_iter().try_for_each(|case| {
        measure_delivery(case & 1 != 0, if case & 2 != 0 { 30_000 } else { 3_000 }, case / 4 * 33)
    })
}
