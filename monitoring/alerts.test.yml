# Run with `promtool test rules`.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a healthy chain with one change of leader raises no alert
    interval: 15s
    input_series:
      - {series: 'up{job="hinterland", node="validator-0", role="validator"}', values: 1x90}
      - {series: 'hinterland_state{node="validator-0", role="validator", state="active"}', values: 1x90}
      - {series: 'hinterland_finalized_height{node="validator-0", role="validator"}', values: 0+30x90}
      - {series: 'hinterland_finalized_height{node="validator-1", role="validator"}', values: 0+30x90}
      - {series: 'hinterland_finalized_height{node="producer-0", role="producer"}', values: 0+30x90}
      - {series: 'hinterland_term{node="validator-0", role="validator"}', values: 0x60 1x30}
      - {series: 'hinterland_evidence_total{node="validator-0", role="validator"}', values: 0x90}
      - {series: 'hinterland_seal_to_final_seconds_count{node="producer-0", role="producer"}', values: 0+4x90}
      - {series: 'hinterland_seal_to_final_seconds_bucket{node="producer-0", role="producer", le="0.064"}', values: 0+4x90}
      - {series: 'hinterland_seal_to_final_seconds_bucket{node="producer-0", role="producer", le="2.048"}', values: 0+4x90}
      - {series: 'hinterland_seal_to_final_seconds_bucket{node="producer-0", role="producer", le="+Inf"}', values: 0+4x90}
      - {series: 'hinterland_fsync_seconds_bucket{node="validator-0", role="validator", le="0.064"}', values: 0+4x90}
      - {series: 'hinterland_fsync_seconds_bucket{node="validator-0", role="validator", le="2.048"}', values: 0+4x90}
      - {series: 'hinterland_fsync_seconds_bucket{node="validator-0", role="validator", le="+Inf"}', values: 0+4x90}
      - {series: 'hinterland_missing_blocks{node="archive-0", role="archive"}', values: 0x75 9x3 0x11}
      - {series: 'hinterland_missing_blocks{node="validator-0", role="validator"}', values: 0x75 9x3 0x11}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: []

  - name: each fault of a running chain raises its alert
    interval: 15s
    input_series:
      - {series: 'up{job="hinterland", node="validator-0", role="validator"}', values: 1x90}
      - {series: 'hinterland_state{node="validator-0", role="validator", state="active"}', values: 1x90}
      - {series: 'hinterland_finalized_height{node="validator-0", role="validator"}', values: 0+30x90}
      - {series: 'hinterland_finalized_height{node="validator-1", role="validator"}', values: 0+30x90}
      - {series: 'hinterland_finalized_height{node="producer-0", role="producer"}', values: 0+5x90}
      - {series: 'hinterland_term{node="validator-0", role="validator"}', values: 0+1x90}
      - {series: 'hinterland_evidence_total{node="validator-0", role="validator"}', values: 0x60 1x30}
      - {series: 'hinterland_seal_to_final_seconds_count{node="producer-0", role="producer"}', values: 7x90}
      - {series: 'hinterland_seal_to_final_seconds_bucket{node="producer-0", role="producer", le="0.064"}', values: 0x90}
      - {series: 'hinterland_seal_to_final_seconds_bucket{node="producer-0", role="producer", le="2.048"}', values: 0+4x90}
      - {series: 'hinterland_seal_to_final_seconds_bucket{node="producer-0", role="producer", le="+Inf"}', values: 0+4x90}
      - {series: 'hinterland_fsync_seconds_bucket{node="validator-0", role="validator", le="0.064"}', values: 0x90}
      - {series: 'hinterland_fsync_seconds_bucket{node="validator-0", role="validator", le="2.048"}', values: 0+4x90}
      - {series: 'hinterland_fsync_seconds_bucket{node="validator-0", role="validator", le="+Inf"}', values: 0+4x90}
      - {series: 'up{job="hinterland", node="validator-1", role="validator"}', values: 0x90}
      - {series: 'hinterland_missing_blocks{node="archive-0", role="archive"}', values: 9x90}
      - {series: 'hinterland_missing_blocks{node="validator-0", role="validator"}', values: 9x90}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="QuorumAtRisk"}', value: 1}
          - {labels: '{alertname="MisbehaviourProven"}', value: 1}
          - {labels: '{alertname="ArchiveIncomplete"}', value: 1}
          - {labels: '{alertname="BlocksMissing"}', value: 1}
          - {labels: '{alertname="NodeDown"}', value: 1}
          - {labels: '{alertname="NodeBehind"}', value: 1}
          - {labels: '{alertname="ProducerMissingSlots"}', value: 1}
          - {labels: '{alertname="LeaderUnstable"}', value: 1}
          - {labels: '{alertname="FinalitySlow"}', value: 1}
          - {labels: '{alertname="DiskSlow"}', value: 1}

  - name: a stall is not blamed on the producers
    interval: 15s
    input_series:
      - {series: 'up{job="hinterland", node="producer-0", role="producer"}', values: 1x90}
      - {series: 'hinterland_finalized_height{node="producer-0", role="producer"}', values: 50x90}
      - {series: 'hinterland_seal_to_final_seconds_count{node="producer-0", role="producer"}', values: 7x90}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="ChainStalled"}', value: 1}

  - name: a diagnosed stall raises its alert at once
    interval: 15s
    input_series:
      - {series: 'up{job="hinterland", node="producer-0", role="producer"}', values: 1x21}
      - {series: 'hinterland_finalized_height{node="producer-0", role="producer"}', values: 0+30x20 600}
      - {series: 'hinterland_problem{node="producer-0", role="producer", kind="chain_stalled"}', values: 0x20 1}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m15s
        exp_samples:
          - {labels: '{alertname="ChainStalled"}', value: 1}

  - name: the loss of every node is reported
    interval: 15s
    input_series:
      - {series: 'up{job="hinterland", node="validator-0", role="validator"}', values: 0x90}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="NoNodeScraped"}', value: 1}
          - {labels: '{alertname="NodeDown"}', value: 1}

  - name: healthy resources, a short burst and one false report raise no alert
    interval: 15s
    input_series:
      - {series: 'up{job="hinterland", node="producer-0", role="producer"}', values: 1x90}
      - {series: 'hinterland_finalized_height{node="producer-0", role="producer"}', values: 0+30x90}
      - {series: 'hinterland_disk_available_bytes{node="producer-0", role="producer"}', values: 500x90}
      - {series: 'hinterland_disk_capacity_bytes{node="producer-0", role="producer"}', values: 1000x90}
      - {series: 'hinterland_certificate_expiry_timestamp_seconds{node="producer-0", role="producer"}', values: 9000000x90}
      - {series: 'hinterland_dropped_log_lines_total{node="producer-0", role="producer"}', values: 0x90}
      - {series: 'hinterland_oldest_batch_age_seconds{node="producer-0", role="producer"}', values: 0.4x78 6 0.4x10}
      - {series: 'hinterland_refused_batches_total{node="producer-0", role="producer"}', values: 0x75 50x14}
      - {series: 'hinterland_stream_restrictions_total{node="producer-0", role="producer"}', values: 0x70 1x19}
      - {series: 'hinterland_repair_requests_total{node="producer-0", role="producer", item="chunk"}', values: 0+10x90}
      - {series: 'hinterland_chunks_total{node="producer-0", role="producer", event="received"}', values: 0+1000x90}
      - {series: 'hinterland_chunks_total{node="producer-0", role="producer", event="evicted"}', values: 0x90}
      - {series: 'hinterland_problem{node="producer-0", role="producer", kind="quorum_lost"}', values: 0x90}
      - {series: 'hinterland_problem{node="producer-1", role="producer", kind="quorum_lost"}', values: 0x90}
      - {series: 'hinterland_problem{node="leader-0", role="leader", kind="quorum_lost"}', values: 1x90}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: []

  - name: each fault of a resource or of the data path raises its alert
    interval: 15s
    input_series:
      - {series: 'up{job="hinterland", node="producer-0", role="producer"}', values: 1x90}
      - {series: 'hinterland_finalized_height{node="producer-0", role="producer"}', values: 0+30x90}
      - {series: 'hinterland_disk_available_bytes{node="producer-0", role="producer"}', values: 40x90}
      - {series: 'hinterland_disk_capacity_bytes{node="producer-0", role="producer"}', values: 1000x90}
      - {series: 'hinterland_certificate_expiry_timestamp_seconds{node="producer-0", role="producer"}', values: 90000x90}
      - {series: 'hinterland_dropped_log_lines_total{node="producer-0", role="producer"}', values: 0+9x90}
      - {series: 'hinterland_oldest_batch_age_seconds{node="producer-0", role="producer"}', values: 9x90}
      - {series: 'hinterland_refused_batches_total{node="producer-0", role="producer"}', values: 0+9x90}
      - {series: 'hinterland_stream_restrictions_total{node="producer-0", role="producer"}', values: 0+1x90}
      - {series: 'hinterland_repair_requests_total{node="producer-0", role="producer", item="chunk"}', values: 0+100x90}
      - {series: 'hinterland_chunks_total{node="producer-0", role="producer", event="received"}', values: 0+1000x90}
      - {series: 'hinterland_chunks_total{node="producer-0", role="producer", event="evicted"}', values: 0+1x90}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="DiskNearlyFull"}', value: 1}
          - {labels: '{alertname="CertificateExpiring"}', value: 1}
          - {labels: '{alertname="LogLinesDropped"}', value: 1}
          - {labels: '{alertname="TradesDelayed"}', value: 1}
          - {labels: '{alertname="ProducerOverloaded"}', value: 1}
          - {labels: '{alertname="StreamRestricted"}', value: 1}
          - {labels: '{alertname="ChunkRepairFrequent"}', value: 1}
          - {labels: '{alertname="ChunkStoreFull"}', value: 1}

  - name: each diagnosed problem raises its alert
    interval: 15s
    input_series:
      - {series: 'up{job="hinterland", node="producer-0", role="producer"}', values: 1x90}
      - {series: 'hinterland_finalized_height{node="producer-0", role="producer"}', values: 0+30x90}
      - {series: 'hinterland_problem{node="producer-0", role="producer", kind="quorum_lost"}', values: 1x90}
      - {series: 'hinterland_problem{node="producer-0", role="producer", kind="forked"}', values: 1x90}
      - {series: 'hinterland_problem{node="producer-0", role="producer", kind="no_space_for_trades"}', values: 1x90}
      - {series: 'hinterland_problem_node{node="producer-0", role="producer", kind="no_space_for_trades", subject="validator-1"}', values: 1x90}
      - {series: 'hinterland_problem{node="producer-0", role="producer", kind="no_producer"}', values: 1x90}
      - {series: 'hinterland_problem{node="producer-0", role="producer", kind="genesis_in_future"}', values: 1x90}
      - {series: 'hinterland_problem{node="producer-0", role="producer", kind="clock_behind_chain"}', values: 1x90}
      - {series: 'hinterland_problem{node="producer-0", role="producer", kind="settlement_stalled"}', values: 1x90}
      - {series: 'hinterland_problem{node="producer-0", role="producer", kind="no_quorum_margin"}', values: 1x90}
      - {series: 'hinterland_problem{node="producer-0", role="producer", kind="duplicate_key"}', values: 1x90}
      - {series: 'hinterland_problem{node="producer-0", role="producer", kind="clock_skew"}', values: 1x90}
      - {series: 'hinterland_problem{node="producer-0", role="producer", kind="clock_stepped"}', values: 1x90}
      - {series: 'hinterland_problem{node="producer-0", role="producer", kind="storage_blocked"}', values: 1x90}
      - {series: 'hinterland_problem{node="producer-0", role="producer", kind="watermark_outdated"}', values: 1x90}
      - {series: 'hinterland_problem{node="producer-0", role="producer", kind="certificate_expired"}', values: 1x90}
      - {series: 'hinterland_problem_node{node="producer-0", role="producer", kind="duplicate_key", subject="validator-1"}', values: 1x90}
      - {series: 'hinterland_problem_node{node="producer-0", role="producer", kind="clock_skew", subject="validator-1"}', values: 1x90}
      - {series: 'hinterland_problem_node{node="producer-0", role="producer", kind="clock_stepped", subject="validator-1"}', values: 1x90}
      - {series: 'hinterland_problem_node{node="producer-0", role="producer", kind="storage_blocked", subject="validator-1"}', values: 1x90}
      - {series: 'hinterland_problem_node{node="producer-0", role="producer", kind="watermark_outdated", subject="validator-1"}', values: 1x90}
      - {series: 'hinterland_problem_node{node="producer-0", role="producer", kind="certificate_expired", subject="validator-1"}', values: 1x90}
      - {series: 'hinterland_problem{node="producer-0", role="producer", kind="damaged_objects"}', values: 1x90}
      - {series: 'hinterland_problem_node{node="producer-0", role="producer", kind="damaged_objects", subject="archive-0"}', values: 1x90}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="QuorumLost"}', value: 1}
          - {labels: '{alertname="Forked"}', value: 1}
          - {labels: '{alertname="NoSpaceForTrades"}', value: 1}
          - {labels: '{alertname="NoProducer"}', value: 1}
          - {labels: '{alertname="GenesisInFuture"}', value: 1}
          - {labels: '{alertname="ClockBehindChain"}', value: 1}
          - {labels: '{alertname="SettlementStalled"}', value: 1}
          - {labels: '{alertname="NoQuorumMargin"}', value: 1}
          - {labels: '{alertname="DuplicateKey"}', value: 1}
          - {labels: '{alertname="ClockSkew"}', value: 1}
          - {labels: '{alertname="ClockStepped"}', value: 1}
          - {labels: '{alertname="StorageBlocked"}', value: 1}
          - {labels: '{alertname="WatermarkOutdated"}', value: 1}
          - {labels: '{alertname="ObjectStoreProblem"}', value: 1}
          - {labels: '{alertname="CertificateExpired"}', value: 1}
