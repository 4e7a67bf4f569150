# Prometheus alert rules. They expect the job "hinterland" to scrape the nodes of one chain, with the
# labels "node" and "role". docs/reference/monitoring.md has the scrape configuration and the runbook.
groups:
  - name: hinterland-diagnosis
    interval: 1s
    rules:
      # A problem counts if half of the leaders and producers report it, or half of all nodes.
      - record: hinterland:problem
        expr: |
          avg by (kind) (hinterland_problem{role=~"leader|producer"}) >= 0.5
          or avg by (kind) (hinterland_problem) >= 0.5

      - record: hinterland:problem_node
        expr: |
          sum by (kind, subject) (hinterland_problem_node)
          / on (kind) group_left count by (kind) (hinterland_problem{role=~"leader|producer"}) >= 0.5

      - alert: QuorumLost
        expr: hinterland:problem{kind="quorum_lost"}
        labels: {severity: page}
        annotations:
          summary: >-
            The chain is stalled, because these validators are unavailable:
            {{ range query "hinterland:problem_node{kind='quorum_lost'}" | sortByLabel "subject" }}
            {{- .Labels.subject }} {{ end }}
          runbook: docs/reference/monitoring.md#quorumlost

      - alert: Forked
        expr: hinterland:problem{kind="forked"}
        labels: {severity: page}
        annotations:
          summary: "The chain has forked, and is halted until a restore"
          runbook: docs/reference/monitoring.md#forked

      - alert: NoSpaceForTrades
        expr: hinterland:problem_node{kind="no_space_for_trades"}
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.subject }} has no space for trades"
          runbook: docs/reference/monitoring.md#nospacefortrades

      - alert: NoProducer
        expr: hinterland:problem{kind="no_producer"}
        labels: {severity: page}
        annotations:
          summary: "The chain is stalled, because no producer is available"
          runbook: docs/reference/monitoring.md#noproducer

      - alert: GenesisInFuture
        expr: hinterland:problem{kind="genesis_in_future"}
        labels: {severity: ticket}
        annotations:
          summary: "The chain has not started, because its genesis time is in the future"
          runbook: docs/reference/monitoring.md#genesisinfuture

      - alert: ClockBehindChain
        expr: hinterland:problem{kind="clock_behind_chain"}
        labels: {severity: page}
        annotations:
          summary: "The chain is stalled, because the clocks are behind its latest block"
          runbook: docs/reference/monitoring.md#clockbehindchain

      - alert: ChainStalled
        # The second condition needs no diagnosis. Its offset skips the first scrapes.
        expr: |
          max(hinterland:problem{kind="chain_stalled"})
          or (max(changes(hinterland_finalized_height[90s])) == 0 and count(hinterland_finalized_height offset 30s))
        labels: {severity: page}
        annotations:
          summary: No block becomes final
          runbook: docs/reference/monitoring.md#chainstalled

      - alert: SettlementStalled
        expr: hinterland:problem{kind="settlement_stalled"}
        labels: {severity: page}
        annotations:
          summary: No trade settles, because only empty blocks become final
          runbook: docs/reference/monitoring.md#settlementstalled

      - alert: NoQuorumMargin
        expr: hinterland:problem{kind="no_quorum_margin"}
        for: 1s
        labels: {severity: page}
        annotations:
          summary: >-
            One more failed validator stalls the chain. These are unavailable:
            {{ range query "hinterland:problem_node{kind='no_quorum_margin'}" | sortByLabel "subject" }}
            {{- .Labels.subject }} {{ end }}
          runbook: docs/reference/monitoring.md#noquorummargin

      - alert: DuplicateKey
        expr: hinterland:problem_node{kind="duplicate_key"}
        labels: {severity: page}
        annotations:
          summary: "Two processes run with the keys of {{ $labels.subject }}"
          runbook: docs/reference/monitoring.md#duplicatekey

      - alert: ClockSkew
        expr: hinterland:problem_node{kind="clock_skew"}
        labels: {severity: ticket}
        annotations:
          summary: "The clock of {{ $labels.subject }} is over 100 ms from the validators' median"
          runbook: docs/reference/monitoring.md#clockskew

      - alert: ClockStepped
        expr: hinterland:problem_node{kind="clock_stepped"}
        labels: {severity: page}
        annotations:
          summary: "The system clock of {{ $labels.subject }} has stepped forward, and the node does not follow it"
          runbook: docs/reference/monitoring.md#clockstepped

      - alert: StorageBlocked
        expr: hinterland:problem_node{kind="storage_blocked"}
        labels: {severity: ticket}
        annotations:
          summary: "A write to the disk of {{ $labels.subject }} does not return"
          runbook: docs/reference/monitoring.md#storageblocked

      - alert: WatermarkOutdated
        expr: hinterland:problem_node{kind="watermark_outdated"}
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.subject }} cannot write its epoch_floor_file"
          runbook: docs/reference/monitoring.md#watermarkoutdated

      - alert: ObjectStoreProblem
        expr: hinterland:problem_node{kind=~"object_store_unavailable|damaged_objects|shared_object_store"}
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.subject }} reports {{ $labels.kind }}, so no node prunes"
          runbook: docs/reference/monitoring.md#objectstoreproblem

      - alert: CertificateExpired
        # Prometheus cannot scrape such a node, so the others report it.
        expr: hinterland:problem_node{kind="certificate_expired"}
        labels: {severity: page}
        annotations:
          summary: "The API certificate of {{ $labels.subject }} has expired"
          runbook: docs/reference/monitoring.md#certificateexpired

  - name: hinterland
    rules:
      - alert: NoNodeScraped
        expr: absent(up{job="hinterland"} == 1)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No node answers Prometheus
          runbook: docs/reference/monitoring.md#nonodescraped

      - alert: QuorumAtRisk
        expr: |
          1 - sum(hinterland_state{role="validator", state="active"})
              / count(up{job="hinterland", role="validator"}) >= 0.2
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the validators are not active"
          runbook: docs/reference/monitoring.md#quorumatrisk

      - alert: MisbehaviourProven
        expr: sum(increase(hinterland_evidence_total[1h])) > 0
        labels: {severity: page}
        annotations:
          summary: A node has stored signed proof of misbehaviour
          runbook: docs/reference/monitoring.md#misbehaviourproven

      - alert: ArchiveIncomplete
        expr: hinterland_missing_blocks{role="archive"} > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} lacks {{ $value }} blocks"
          runbook: docs/reference/monitoring.md#archiveincomplete

      - alert: BlocksMissing
        expr: hinterland_missing_blocks{role!="archive"} > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} lacks {{ $value }} blocks"
          runbook: docs/reference/monitoring.md#blocksmissing

      - alert: NodeDown
        expr: up{job="hinterland"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} does not answer"
          runbook: docs/reference/monitoring.md#nodedown

      - alert: NodeBehind
        # The median, because a faulty node can report any height. Scrapes differ by up to 30 blocks.
        expr: scalar(quantile(0.5, hinterland_finalized_height)) - hinterland_finalized_height > 120
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} is {{ $value }} blocks behind"
          runbook: docs/reference/monitoring.md#nodebehind

      - alert: ProducerMissingSlots
        expr: |
          increase(hinterland_seal_to_final_seconds_count{role="producer"}[2m]) == 0
          and on () max(changes(hinterland_finalized_height[2m])) > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "No block of {{ $labels.node }} has become final for over 2 min"
          runbook: docs/reference/monitoring.md#producermissingslots

      - alert: LeaderUnstable
        expr: quantile(0.5, changes(hinterland_term[10m])) > 3
        labels: {severity: ticket}
        annotations:
          summary: The leader changed more than 3 times in 10 min
          runbook: docs/reference/monitoring.md#leaderunstable

      - alert: FinalitySlow
        expr: |
          histogram_quantile(0.99, sum by (le) (rate(hinterland_seal_to_final_seconds_bucket[5m]))) > 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The 99th percentile from seal to finality exceeds 1 s
          runbook: docs/reference/monitoring.md#finalityslow

      - alert: DiskSlow
        expr: histogram_quantile(0.99, rate(hinterland_fsync_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The 99th percentile of a sync on {{ $labels.node }} exceeds 100 ms"
          runbook: docs/reference/monitoring.md#diskslow

      - alert: DiskNearlyFull
        expr: |
          hinterland_disk_available_bytes / hinterland_disk_capacity_bytes < 0.05
          or predict_linear(hinterland_disk_available_bytes[6h], 86400) < 0
             and hinterland_disk_available_bytes / hinterland_disk_capacity_bytes < 0.3
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.node }} has under 5% free, or will be full within a day"
          runbook: docs/reference/monitoring.md#disknearlyfull

      - alert: CertificateExpiring
        expr: hinterland_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The API certificate of {{ $labels.node }} expires within 14 days"
          runbook: docs/reference/monitoring.md#certificateexpiring

      - alert: LogLinesDropped
        expr: increase(hinterland_dropped_log_lines_total[10m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Nothing reads the log of {{ $labels.node }}"
          runbook: docs/reference/monitoring.md#loglinesdropped

      - alert: TradesDelayed
        expr: |
          min_over_time(hinterland_oldest_batch_age_seconds[1m]) > 5
          and on () max(changes(hinterland_finalized_height[1m])) > 0
        labels: {severity: page}
        annotations:
          summary: "Blocks become final, but {{ $labels.node }} has held batches for over 5 s for 1 min"
          runbook: docs/reference/monitoring.md#tradesdelayed

      - alert: ProducerOverloaded
        expr: rate(hinterland_refused_batches_total[1m]) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} has refused batches for 5 min"
          runbook: docs/reference/monitoring.md#produceroverloaded

      - alert: StreamRestricted
        expr: increase(hinterland_stream_restrictions_total[10m]) > 3
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} repeatedly restricts its blocks to its own stream"
          runbook: docs/reference/monitoring.md#streamrestricted

      - alert: ChunkRepairFrequent
        expr: |
          rate(hinterland_repair_requests_total{item="chunk"}[5m])
          / ignoring (item, event) (rate(hinterland_chunks_total{event="received"}[5m]) > 1) > 0.05
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} has to request {{ $value | humanizePercentage }} of its chunks"
          runbook: docs/reference/monitoring.md#chunkrepairfrequent

      - alert: ChunkStoreFull
        expr: increase(hinterland_chunks_total{event="evicted"}[10m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} evicts chunks for lack of memory"
          runbook: docs/reference/monitoring.md#chunkstorefull
