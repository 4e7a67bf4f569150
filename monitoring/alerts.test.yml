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
      - {series: 'hinterland_missing_blocks{node="validator-0", role="validator"}', values: 9x90}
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
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="QuorumAtRisk"}', value: 1}
          - {labels: '{alertname="MisbehaviourProven"}', value: 1}
          - {labels: '{alertname="ArchiveIncomplete"}', value: 1}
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
