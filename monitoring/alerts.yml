# Prometheus alert rules. They expect the job "hinterland" to scrape the nodes of one chain, with the
# labels "node" and "role". docs/monitoring.md has the scrape configuration and the runbook.
groups:
  - name: hinterland
    rules:
      - alert: ChainStalled
        expr: max(changes(hinterland_finalized_height[1m])) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: No node has finalized a block for over 1 min
          runbook: docs/monitoring.md#chainstalled

      - alert: NoNodeScraped
        expr: absent(up{job="hinterland"} == 1)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No node answers Prometheus
          runbook: docs/monitoring.md#nonodescraped

      - alert: QuorumAtRisk
        expr: |
          1 - sum(hinterland_state{role="validator", state="active"})
              / count(up{job="hinterland", role="validator"}) >= 0.2
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the validators are not active"
          runbook: docs/monitoring.md#quorumatrisk

      - alert: MisbehaviourProven
        expr: sum(increase(hinterland_evidence_total[1h])) > 0
        labels: {severity: page}
        annotations:
          summary: A node has stored signed proof of misbehaviour
          runbook: docs/monitoring.md#misbehaviourproven

      - alert: ArchiveIncomplete
        expr: hinterland_missing_blocks{role="archive"} > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} lacks {{ $value }} blocks"
          runbook: docs/monitoring.md#archiveincomplete

      - alert: NodeDown
        expr: up{job="hinterland"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} does not answer"
          runbook: docs/monitoring.md#nodedown

      - alert: NodeBehind
        # The median, because a faulty node can report any height. Scrapes differ by up to 30 blocks.
        expr: scalar(quantile(0.5, hinterland_finalized_height)) - hinterland_finalized_height > 120
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} is {{ $value }} blocks behind"
          runbook: docs/monitoring.md#nodebehind

      - alert: ProducerMissingSlots
        expr: |
          increase(hinterland_seal_to_final_seconds_count{role="producer"}[2m]) == 0
          and on () max(changes(hinterland_finalized_height[2m])) > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "No block of {{ $labels.node }} has become final for over 2 min"
          runbook: docs/monitoring.md#producermissingslots

      - alert: LeaderUnstable
        expr: quantile(0.5, delta(hinterland_term[10m])) > 3
        labels: {severity: ticket}
        annotations:
          summary: The leader changed more than 3 times in 10 min
          runbook: docs/monitoring.md#leaderunstable

      - alert: FinalitySlow
        expr: |
          histogram_quantile(0.99, sum by (le) (rate(hinterland_seal_to_final_seconds_bucket[5m]))) > 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The 99th percentile from seal to finality exceeds 1 s
          runbook: docs/monitoring.md#finalityslow

      - alert: DiskSlow
        expr: histogram_quantile(0.99, rate(hinterland_fsync_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The 99th percentile of a sync on {{ $labels.node }} exceeds 100 ms"
          runbook: docs/monitoring.md#diskslow
