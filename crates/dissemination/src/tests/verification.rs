use super::*;

#[test]
fn runs_are_verified_together_once_they_fill_a_task_or_halfway_to_the_next_slot() {
    let (mut node, mut stream) = start_validator();
    let batches = vec![create_batch(0, 1); 50];
    let mut deliver_runs = |node: &mut TestNode, run_count| {
        for chunk in (0..run_count).flat_map(|_| stream.write_run(&FIXTURE.chain, &batches)) {
            node.deliver_chunk(&chunk).unwrap();
        }
    };
    node.run_for_ms(200);
    deliver_runs(&mut node, 17);
    assert_eq!(node.verification_sizes, [750]);
    node.run_for_ms(140);
    deliver_runs(&mut node, 1);
    assert_eq!(node.verification_sizes, [750]);
    node.run_for_ms(20);
    assert_eq!(node.verification_sizes, [750, 150]);

    node.run_for_ms(141);
    deliver_runs(&mut node, 1);
    let network_delay = FIXTURE.chain.genesis_directory().settings().network_delay();
    node.run_for_ms(network_delay.as_millis() as u64 / 2 + 1);
    assert_eq!(node.verification_sizes, [750, 150, 50], "a distant draft has yet to arrive");
}
