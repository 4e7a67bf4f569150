# Design decisions

Each file has one decision: the problem, the options with their numbers, and what failed. Its figures are those of the commit at which it was written.
[Open defects](open-defects.md) is the one list of what is known to be wrong today.

## Protocol

- [The consensus protocol](protocol/consensus.md)
- [Finality in three network delays](protocol/three-delays.md)
- [Ending a stall with attempts that have no leader](protocol/attempts.md)
- [One late block made the following ones late](protocol/late-blocks.md)
- [Replaying blocks concurrently](protocol/concurrent-replay.md)
- [Forwarding finality proofs](protocol/forwarding.md)
- [A repaired producer's old fallback block](protocol/repaired-producer.md)
- [How long faulty leaders can omit trades](protocol/trade-starvation.md)
- [Changing the set of nodes](protocol/epochs.md)
- [Restore certificates](protocol/restore-certificates.md)
- [The watermark, and the commands of a restore](protocol/watermark.md)
- [The cost of signatures](protocol/signatures.md)
- [Naming the cause of a stall](protocol/diagnosis.md)
- [Executing a block while its producer builds it](protocol/drafts.md)
- [Changes that wait for their nodes](protocol/pending-changes.md)
- [Switching releases without a maintenance window](protocol/releases.md)
- [Seven slow producers, and a leader that is catching up](protocol/slow-rotation.md)
- [Hints for the signatures of batches](protocol/signature-hints.md)
- [A step of the system clock](protocol/clock-steps.md)
- [Timeouts that follow a node's own tasks](protocol/measured-timeouts.md)

## Data path and network

- [Streams and regional relays](data-path/streams.md)
- [Flow control of the streams](data-path/flow-control.md)
- [The tail at 3,000 trades/s, and 100 validators on one machine](data-path/one-machine-limits.md)
- [The CPU of a validator, and compressed streams](data-path/validator-cpu.md)
- [30,000 trades/s from one region, and the time from finality to a receipt](data-path/one-region-load.md)
- [Slow validators as relays](data-path/slow-relays.md)
- [One core or two for a validator](data-path/one-core-validators.md)
- [1,000 validators in four regions](data-path/thousand-validators.md)
- [A second relay or erasure coding](data-path/erasure-coding.md)
- [Short queues on saturated links](data-path/saturation.md)
- [The tail at 3,000 trades/s, and the repair delay](data-path/repair-delay.md)
- [Isolating one party's burst](data-path/bursts.md)
- [Catching up across regions](data-path/catch-up.md)
- [The peer transport: TCP or QUIC](data-path/transport.md)
- [Detecting dead peer connections](data-path/dead-connections.md)
- [Detecting a connection that the kernel believes alive](data-path/dead-lanes.md)
- [Name resolution and proxies](data-path/name-resolution.md)
- [Catching up under load](data-path/catch-up-under-load.md)
- [A slow validator that made no progress](data-path/slow-validators.md)
- [Longer chunks and larger groups of signatures](data-path/chunk-size.md)
- [Batches by column](data-path/column-encoding.md)
- [Pacing and selection by matched identities](data-path/matching.md)
- [Acknowledgements through one collector per group](data-path/collected-acknowledgements.md)
- [Huge pages and the allocator's purge delay](data-path/huge-pages.md)
- [The producer's protocol thread, and the cold start](data-path/producer-thread.md)
- [Why a long overload filled the pool](data-path/long-overloads.md)
- [Why pacing locked at a low rate](data-path/pacing-lock.md)
- [Relayed heartbeats, and finality proofs that are rarely forwarded](data-path/relayed-heartbeats.md)
- [Rows and relayed manifests: a producer's egress with 1,000 validators](data-path/rows.md)

## Ledger

- [The cost of a trade](ledger/trade-path.md)
- [State commitment](ledger/state-commitment.md)
- [The memory of pending confirmations](ledger/pending-memory.md)
- [Bounding the sum of pending confirmations](ledger/pending-pool.md)
- [Correcting, withdrawing and cancelling pending confirmations](ledger/corrections.md)
- [Changing a rule without changing stored blocks](ledger/rules-versions.md)
- [Administrative transactions](ledger/operator-transactions.md)
- [Changing operators, auditors and the threshold](ledger/governance.md)
- [Changing zones, limits, the quota and the network delay](ledger/changeable-settings.md)
- [Exact payment references](ledger/exact-payment-references.md)
- [The day heads in the state](ledger/day-heads.md)
- [One table of rules, typed records and postings](ledger/ledger-structure.md)
- [A hold only delays a reused id](ledger/hold-and-reused-ids.md)
- [A gate extension that waits through an outage](ledger/expiry-hold.md)
- [Cancellations and booked trades](ledger/cancellations.md)
- [Books, cycles and entries beside the released formats](ledger/clearing-books.md)
- [Exposure on a trade's path](ledger/exposure.md)
- [The cost of a participant in a block](ledger/member-tables.md)
- [Execution on several cores](ledger/parallel-execution.md)
- [Bounding the work of a block](ledger/bounded-work.md)

## Storage

- [The log](storage/log.md)
- [The trade index](storage/trade-index.md)
- [The member index](storage/member-index.md)
- [Checkpoints and snapshot sync](storage/snapshots.md)
- [Pruning](storage/pruning.md)
- [One state machine for old blocks](storage/history-state-machine.md)
- [One budget for the disk](storage/disk-budget.md)
- [A day's trades: restart, join and soak](storage/soak.md)
- [Reading the trade index before the seal](storage/index-prefetch.md)
- [Only archives and producers keep the member index](storage/member-index-roles.md)
- [An archive whose memory and start do not grow](storage/identity-record.md)
- [An archive's history as objects](storage/object-storage.md)
- [A property test of restores](storage/restore-property-test.md)

## API, clients and commands

- [Resending past mute producers](clients/mute-producers.md)
- [The feed: what a client is sent back](clients/feed.md)
- [Feed cursors that identify their block](clients/feed-cursors.md)
- [Read paths](clients/read-paths.md)
- [The height of a new client's first read](clients/first-read.md)
- [Finding a working node for a read](clients/read-failover.md)
- [The latest trade of a reused identity](clients/latest-trade.md)
- [Budgets for the clients of a node](clients/client-budgets.md)
- [Bounding the lifetime of a token](clients/token-lifetime.md)
- [The cost of verification in the Python client](clients/python-client.md)
- [Reading trade files](clients/trade-files.md)
- [Truncated files and other columns](clients/truncated-files-and-other-columns.md)
- [The permanent record of trade ids](clients/permanent-record-of-ids.md)
- [The trust file, and cursors after a restore](clients/trust-file.md)
- [Statements prove that they are complete](clients/complete-statements.md)
- [Reads that belong together have one height](clients/reads-at-one-height.md)
- [One client core without I/O](clients/client-core.md)
- [One receipt file per run](clients/receipt-file.md)
- [Process 1, and volumes of another user](clients/containers.md)
- [Starting 110 nodes on two cores](clients/few-cores.md)
- [Bank files](clients/bank-files.md)
- [The storm of TLS handshakes](clients/handshakes.md)
- [Submitting a million rows](clients/large-files.md)
- [Reactions to lateness that do not multiply the load](clients/lateness.md)
- [What a member costs](clients/many-members.md)
- [Sending a replacement again](clients/repeated-replacements.md)
- [What the outbox sends after a restart](gateway/outbox-order.md)
- [The gateway's speed](gateway/speed.md)
- [The gateway's SQL tables](gateway/sql-tables.md)
- [Fewer batches, chunks and copies with many members](clients/crowded-networks.md)
- [Resending a batch that a later one has overtaken](clients/overtaken-batches.md)
- [Python as a binding of the Rust client](clients/python-binding.md)
- [A silent archive and the gateway's latency](gateway/silent-archive.md)
- [The order of the calls on one trade](clients/order-of-calls.md)
- [The order of the requests on one trade](gateway/order-of-requests.md)
- [One check of reused ids](clients/one-check-of-ids.md)
- [Slow and lying nodes with the permanent record](clients/slow-and-lying-record-nodes.md)

## Targets and baselines

- [Where the time goes](measurements/where-the-time-goes.md)
- [Targets for an ordinary network](measurements/targets.md)
- [The figures of release 0.1.0](measurements/baseline-0.1.0.md)
- [The first baseline](measurements/baseline-first.md)
- [The capacity targets on one machine](measurements/capacity-targets.md)
- [The capacity targets on one machine, again](measurements/capacity-targets-again.md)
- [The final build on one machine](measurements/final-comparison.md)
- [The capacity work on separate machines](measurements/separate-machines.md)
- [Where the time goes after f failures](measurements/bare-quorum.md)
- [A validator's CPU time per trade](measurements/cpu-per-trade.md)
- [Where the time goes on six cores](measurements/six-cores.md)
- [Moving the measurement scripts into `hinterland-scenarios`](measurements/scripts-into-scenarios.md)
- [1,000 validators on 50 machines](measurements/thousand-validators-on-50-machines.md)
- [The highest rate on separate machines](measurements/highest-rate.md)
- [A producer's protocol thread, and the highest rate after its relief](measurements/producer-profile.md)
- [2,000 members on separate machines, after the fix of the stall](measurements/slow-validators-on-separate-machines.md)
- [The upgrade to rules version 5](measurements/upgrade-to-rules-5.md)

## Findings of tests and reviews

- [What tests of the data path found](reviews/data-path-findings.md)
- [What the simulator found](reviews/simulation-findings.md)
- [What random schedules found in the fallback](reviews/fallback-search.md)
- [Review of the protocol against faulty peers](reviews/protocol-review.md)
- [What the fault scenarios found](reviews/scenario-findings.md)
- [Faults on separate machines](reviews/real-machine-faults.md)
- [Audit of assumptions and of changed tests](reviews/assumption-audit.md)
- [Audit of the promises on separate machines](reviews/promise-audit.md)
- [The record check of rules version 4](reviews/record-check.md)
- [A first reading of the manual](reviews/first-reader.md)
- [Fuzzing the formats that are new since `d178784`](reviews/fuzzing-new-formats.md)
- [The structure of the manual, and one runner for its guides](reviews/manual.md)

## Superseded, in whole or in part

| Decision | Replaced by |
|---|---|
| [Equivalent payment references](ledger/payment-references.md) | [Exact payment references](ledger/exact-payment-references.md) |
| [Keeping counterparties at the same pace](data-path/counterparty-pacing.md) | [Matching](data-path/matching.md) |
| [Stall blocks](protocol/stall-blocks.md) | [Attempts](protocol/attempts.md) |
| [Memory during a stall](protocol/stall-memory.md) | [Attempts](protocol/attempts.md) |
| [The work of each voting round](protocol/voting-path.md) | [Three delays](protocol/three-delays.md) |
| [Taking trades off the path from sealing to voting](data-path/data-path.md) | [Streams](data-path/streams.md) |
| [Who sends a trade to every node](data-path/many-machines.md) | [Streams](data-path/streams.md) |
| [A producer's burst, and partial delivery](data-path/partial-delivery.md) | [Streams](data-path/streams.md) |
| [A producer's egress with 1,000 validators](data-path/relaying.md) | [Streams](data-path/streams.md) |
| [When a client flushes its batches](clients/client-batching.md) | [Streams](data-path/streams.md) |
| [The block size limit and the order of a full block](data-path/overload.md) | [Flow control](data-path/flow-control.md) |

## Bugs

Each file has the finder, the cause, the fix, its cost and its test.

- [A node served abandoned blocks while no archive answered it](bugs/abandoned-blocks-below-snapshot.md)
- [An abandoned snapshot kept the disk full](bugs/abandoned-snapshot-kept-the-disk-full.md)
- [`account` mixed two heights](bugs/account-mixes-heights.md)
- [The only honest producer's stream stopped](bugs/acknowledgements-ignored.md)
- [`audit replay --checkpoint` called an altered export valid](bugs/altered-export-with-checkpoint.md)
- [A new archive asked every remote peer for each pruned block](bugs/archive-asks-pruned-peers.md)
- [An archive's wrong clock stopped all pruning](bugs/archive-clock-stops-pruning.md)
- [An archive briefly denied a settled trade whose identity was reused](bugs/archive-denied-a-reused-identity.md)
- [An archive's memory grows with its chain](bugs/archive-memory-grows.md)
- [Two archives with different gaps blocked each other](bugs/archives-blocked-each-other.md)
- [Archives stayed `syncing` after a restore that left blocks on no node](bugs/archives-stuck-after-restore.md)
- [An attempt expired during a replay of 600 ms](bugs/attempt-expires-during-replay.md)
- [A revoked agent read later trades by delaying its request's body](bugs/authority-checked-before-wait.md)
- [`awaiting` listed a confirmation that its own block had cancelled](bugs/awaiting-cancelled-confirmation.md)
- [A backfill filled the disk of a pruning node](bugs/backfill-fills-pruning-node.md)
- [A backup of a validator that was catching up halted a restored network](bugs/backup-during-catch-up.md)
- [`bench` read no final balance after every node was replaced](bugs/bench-readers-miss-node-change.md)
- [A faulty producer could build under the old rules after an upgrade](bugs/block-under-old-rules.md)
- [A byte order mark became part of a trade id](bugs/byte-order-mark-in-trade-id.md)
- [A change to validators without a safety record halted the chain](bugs/change-to-uninitialised-validators.md)
- [The checkers excused P5 and P6](bugs/checkers-excuse-time-promises.md)
- [The Rust client found no current node through some live endpoints](bugs/client-misses-current-epoch.md)
- [`submit` and `--follow` ignored the rotation of their key](bugs/commands-outlive-rotation.md)
- [A row that was commented out settled](bugs/commented-row-settles.md)
- [Two operators who signed one file at once lost a signature](bugs/concurrent-signers-lose-signature.md)
- [A counterparty could keep `withdraw` from sending anything](bugs/counterparty-blocks-withdrawal.md)
- [A crash left retired keys in free blocks](bugs/crash-skips-key-erasure.md)
- [A trade before the first credit limits was rejected for good](bugs/credit-rejected-before-first-limit.md)
- [A truncated row settled at a wrong price, and stray quotes dropped a row](bugs/damaged-row-accepted.md)
- [The dashboard showed old figures as current](bugs/dashboard-showed-old-figures.md)
- [A delayed replacement reverted a later one](bugs/delayed-replacement-reverts-correction.md)
- [`deploy` could not replace an expired proposal](bugs/deploy-after-expired-proposal.md)
- [`devnet up` timed out with blocks of 60 s](bugs/devnet-up-times-out.md)
- [A directory was decoded before it was verified](bugs/directory-decoded-before-verification.md)
- [Errors showed anyone who is a member, an agent or an operator](bugs/directory-readable-without-token.md)
- [An outage of 1 s ended `audit export` and `statement`](bugs/download-fails-after-short-outage.md)
- [A snapshot download left its source in the node's own region](bugs/download-leaves-near-source.md)
- [An emptied node joined an epoch that a restore had abandoned](bugs/emptied-node-joins-abandoned-epoch.md)
- [The height of `/v1/epochs` decreased](bugs/epochs-height-decreases.md)
- [Pending trades expired after repeated or short outages, despite a waiting extension](bugs/expiry-after-repeated-outages.md)
- [An export lacked the last blocks before a gap](bugs/export-lacks-blocks-before-gap.md)
- [`audit export` deleted verified blocks after a restore](bugs/export-shrinks-after-restore.md)
- [An export could not continue after a tail of zeros](bugs/export-with-a-zero-tail.md)
- [A scan that failed midway looked complete behind nginx](bugs/failed-scan-complete-behind-nginx.md)
- [A fallback block took a backup's slot](bugs/fallback-replaces-backup.md)
- [One false chunk held a snapshot download for ever](bugs/false-chunk-holds-snapshot.md)
- [A delivery on 9999-12-31 had no readable JSON form](bugs/far-delivery-in-json.md)
- [One archive with a fast clock failed every lookup of an unknown trade](bugs/fast-archive-refuses-tokens.md)
- [A clock over 24 h ahead failed every command](bugs/fast-clock-refuses-token.md)
- [A feed that started at a damaged block answered 200](bugs/feed-opens-at-damaged-block.md)
- [A file was read with the names of the genesis file](bugs/file-read-with-genesis-names.md)
- [A first read of 100 validators failed at 100 kbit/s](bugs/first-read-on-slow-link.md)
- [Routes ignored the parameters of other routes](bugs/foreign-query-parameters.md)
- [Replacing two disks in turn forked the chain](bugs/fork-after-sequential-disk-replacement.md)
- [Restored validators resumed an earlier, smaller epoch](bugs/fork-in-earlier-epoch.md)
- [A node on an abandoned branch kept serving it](bugs/forked-node-keeps-serving.md)
- [A full disk aborted a node](bugs/full-disk-aborted-a-node.md)
- [Health checks passed while a node lacked final blocks](bugs/health-checks-ignored-missing-blocks.md)
- [A change of the nodes cut off the only holders of old blocks](bugs/history-cut-off-by-node-change.md)
- [`host start` missed a late exit, and skipped a dying process](bugs/host-start-misses-late-exit.md)
- [Statements and local times depended on the host's tzdata](bugs/host-time-zone-rules.md)
- [A node with 1,024 file descriptors could not rebuild its index](bugs/index-rebuild-exhausted-descriptors.md)
- [`init` refused a new volume](bugs/init-refused-lost-and-found.md)
- [A producer that had been cut off ended a healthy term](bugs/isolated-producer-complains.md)
- [Removed and keyless nodes reported `active`](bugs/keyless-and-removed-nodes-look-healthy.md)
- [Lagging feeds each rebuilt every block](bugs/lagging-feeds-rebuild-every-block.md)
- [Two large files got `quota_exceeded` for up to half of their rows](bugs/large-files-exceed-quota.md)
- [After the clocks had jumped by hours, `bench` lacked thousands of results](bugs/late-trades-wait-for-lookups.md)
- [Paused and mute leaders timed out one after another](bugs/leaders-time-out-in-turn.md)
- [A payment of release 0.1.0 was credited twice, or blocked all others](bugs/legacy-payment-credited-twice.md)
- [A peer could add mismatches to a snapshot of rules version 1](bugs/legacy-snapshot-mismatches.md)
- [Behind nginx, a settled trade with `//` in its id was unknown](bugs/lookup-behind-normalizing-proxy.md)
- [After slow transfers, one lost answer delays a node's catch-up by up to two minutes](bugs/lost-answer-delays-catch-up.md)
- [Too low a network delay could not be corrected](bugs/low-network-delay-halts-chain.md)
- [Many clients in one process used up its descriptors](bugs/many-clients-exhaust-descriptors.md)
- [A file of the member index could hide a member's trades](bugs/member-index-file-of-another-range.md)
- [Reads with a future `min_height` held a validator's API](bugs/min-height-bypasses-budget.md)
- [A later batch's `mismatch` resolved another process's submission](bugs/mismatch-of-a-later-batch.md)
- [A network delay of 100 ms aborted every node](bugs/network-delay-abort.md)
- [A change of leader cost a silent primary's slot](bugs/new-leader-restarts-producer-timeout.md)
- [A client of release 0.1.0 cannot read `withdrawn` or `outside_limits`](bugs/new-outcomes-in-old-clients.md)
- [A change to nodes without a working quorum was accepted](bugs/node-change-without-quorum.md)
- [A node of an abandoned epoch passed the check before a change](bugs/node-of-abandoned-epoch-added-again.md)
- [A node that was renamed with its keys could not take part](bugs/node-renamed-with-its-keys.md)
- [An emptied node stayed in an intermediate epoch](bugs/node-stuck-in-intermediate-epoch.md)
- [The replay of a final block kept a validator from voting for trades](bugs/obsolete-replay.md)
- [A client of release 0.1.0 cannot repeat a trade that came before its reused id was free](bugs/old-client-repeats-early-trade.md)
- [An old file settled a corrected trade a second time](bugs/old-file-settles-replaced-terms.md)
- [The rerun of an old file, or of `withdraw`, printed `unknown` for every row](bugs/old-file-stays-unknown.md)
- [A settled trade was reported as `outside_window`](bugs/old-result-reported-as-refusal.md)
- [An older gap kept an archive from returning to its complete index](bugs/older-gap-keeps-archive-index-incomplete.md)
- [One archive could deny a settled trade](bugs/one-archive-denies-trade.md)
- [One node could hold an export or slow the feed](bugs/one-node-holds-download.md)
- [One faulty peer set the limits of honest streams and blocks](bugs/one-peer-sets-data-path-limits.md)
- [One server counted as several validators](bugs/one-url-counts-as-quorum.md)
- [The only archive could turn a settled trade into `outside_window`](bugs/only-archive-denies-result.md)
- [Followed open items returned to older state](bugs/open-items-go-backward.md)
- [A watcher of open items slept for nine times an outage](bugs/open-items-pause-after-outage.md)
- [On a slow link, `submit` printed `unknown` for a settled file](bugs/open-items-starve-submit.md)
- [A node ignored its own log above a gap](bugs/own-log-ignored-above-gap.md)
- [A payment in the block of a member's admission was in no feed](bugs/payment-in-admission-block.md)
- [A reference with a lower-case look-alike was credited twice](bugs/payment-look-alike.md)
- [Pending confirmations exceeded their bound after admissions](bugs/pending-total-after-admissions.md)
- [Commands mishandled pipes and `nohup`](bugs/pipes-and-hangups.md)
- [After a burst from 1,000 participants the chain finalized one block in 11 s](bugs/producer-scans-signers-per-event.md)
- [A lagging node could form proofs that nobody accepts](bugs/proof-with-too-many-headers.md)
- [A node served a pruned block from its cache](bugs/pruned-block-in-cache.md)
- [Pruning ignored changes of the archives](bugs/pruning-ignored-changes-of-the-archives.md)
- [Nodes pruned on the old statement of an archive that was down and empty](bugs/pruning-on-a-stale-statement.md)
- [Closing the Python client overwrote the application's files](bugs/python-close-corrupts-files.md)
- [Two nodes could falsify Python's open items](bugs/python-colluding-open-items.md)
- [Python accepted two different ends of one epoch](bugs/python-conflicting-epoch-proof.md)
- [Python found no current node through restarted removed nodes](bugs/python-epoch-discovery.md)
- [A far delivery stopped Python's feed](bugs/python-far-delivery.md)
- [One lying node hid a settled trade from Python's proven feed](bugs/python-feed-hides-result.md)
- [A forked Python client returned another request's answer](bugs/python-fork-shares-connections.md)
- [Idle Python clients kept the process's last descriptors](bugs/python-idle-descriptors.md)
- [Python reached no node through nginx at an IPv6 literal](bugs/python-ipv6-host-header.md)
- [Python reported `outside_window` for a settled trade](bugs/python-late-resubmission.md)
- [Python missed a restore, or reported it late](bugs/python-missed-restore.md)
- [Three near producers kept a Python batch from the honest ones](bugs/python-near-producers-starve-batch.md)
- [Python could not list 180 open items from 46 validators at 256 kbit/s](bugs/python-open-items-on-slow-link.md)
- [Python kept `pending` after a rotation had cancelled the confirmation](bugs/python-pending-after-rotation.md)
- [One pruned duplicate left a Python submission's other trades unknown](bugs/python-pruned-duplicate.md)
- [Python gave up on trades over the quota while quota was being released](bugs/python-quota-exceeded-in-large-submission.md)
- [Python reported `quota_exceeded` for a pending trade](bugs/python-quota-refusal-after-withdrawal.md)
- [One node could make Python's receipts invalid](bugs/python-receipt-not-canonical.md)
- [Python reported a refusal for a pending trade, or repeated it without end](bugs/python-refusal-of-pending-trade.md)
- [Two Python replacements in one stall had no order](bugs/python-replacements-in-stall.md)
- [A revoked agent's `submit` raised after trades had settled](bugs/python-revoked-agent-raises.md)
- [One node slowed Python's feed to five blocks per second](bugs/python-short-feed-pages.md)
- [Python read old state from removed or cut-off nodes](bugs/python-stale-reads.md)
- [Python sent its token to removed nodes](bugs/python-tokens-to-removed-nodes.md)
- [One node held Python's reads, and a slow link never finished them](bugs/python-trickling-node.md)
- [Python's watcher slept for nine times an outage](bugs/python-watcher-sleeps.md)
- [Python's withdrawal signed the unwanted terms again](bugs/python-withdrawal-settles-earlier-terms.md)
- [Python raised exceptions that its manual excludes](bugs/python-wrong-exceptions.md)
- [A full client returned `QueueFull` after a rotation](bugs/queue-full-after-rotation.md)
- [`quota_exceeded` was reported for a confirmation that was pending](bugs/quota-refusal-after-withdrawal.md)
- [Two processes could overwrite each other's receipt](bugs/receipt-file-race.md)
- [A refused trade was signed again in every block](bugs/refusal-signed-again-without-end.md)
- [A rekeyed leader's peers missed its epoch proof](bugs/rekeyed-leader-loses-proof.md)
- [Where P5 and P6 still fail](bugs/remaining-time-bounds.md)
- [A signature under a replaced key voided a proposal](bugs/replaced-operator-key.md)
- [A rerun reported a refusal for terms that were pending](bugs/rerun-reports-refusal-of-pending-trade.md)
- [Every restart of a validator made its peers warn of a wrong key](bugs/restart-logs-wrong-key.md)
- [A restart marked missing blocks as pruned](bugs/restart-marked-missing-blocks-as-pruned.md)
- [A restore in the manual's order abandoned the newest backup](bugs/restore-abandons-newest-backup.md)
- [The Rust client reported a restore only after the chain had regrown](bugs/restore-reported-late.md)
- [A segment that was copied back from a backup was ignored](bugs/restored-segment-ignored.md)
- [Segments of a backup stopped a node whose disk had been replaced](bugs/restored-segments-collide.md)
- [Rotating back to an earlier key revived its tokens](bugs/retired-key-revives-tokens.md)
- [A node that was rekeyed onto another machine kept its retired keys](bugs/retired-keys-not-erased.md)
- [One retransmission cost a live producer its slot, or failed an attempt](bugs/retransmission-costs-slot-or-attempt.md)
- [The Rust client made no progress on slow links](bugs/rust-client-on-slow-links.md)
- [Saturated links replaced a working leader](bugs/saturated-links-replace-leader.md)
- [A scenario gave up on a transaction after 10 s](bugs/scenario-transaction-timeout.md)
- [A scrub never reached some blocks](bugs/scrub-never-finished.md)
- [An archive missed damage to its last segment](bugs/scrubber-missed-damage.md)
- [The manual's backup command kept the first backup](bugs/second-backup-nests.md)
- [A node's secret key file was read as its public one](bugs/secret-file-read-as-public.md)
- [An archive lost a SIGTERM during its restart](bugs/signal-lost-during-restart.md)
- [A quorum waited 11 s after a paused validator had caught up](bugs/slow-resumption-after-pause.md)
- [A restored quorum waited for a lengthened attempt](bugs/slow-resumption.md)
- [A snapshot download restarted for ever](bugs/snapshot-download-restarted-for-ever.md)
- [A `.next` file that was a link to the key file destroyed the keys](bugs/staged-link-erases-keys.md)
- [A first read returned old state from a removed or isolated node](bugs/stale-first-read.md)
- [A first read could precede the start of its epoch](bugs/stale-read-after-shrinking.md)
- [A stall without a named cause had no alert for 90 s](bugs/stall-without-alert.md)
- [`host start` exited 0 for a node that exited at once](bugs/start-missed-an-exit.md)
- [A statement could end early while its node filled a gap](bugs/statement-ends-at-backfill.md)
- [One node could omit trades from a verified statement](bugs/statement-omission.md)
- [A large statement never completed below 800 kbit/s](bugs/statement-on-slow-link.md)
- [A slow JSON or CSV statement sent nothing until 32 KiB were ready](bugs/statement-silent-until-first-chunk.md)
- [`status` passed in an epoch without a quorum](bugs/status-passed-in-a-dead-epoch.md)
- [`status` checked the nodes of an old epoch](bugs/status-passed-in-an-old-epoch.md)
- [Health checks passed before a node had read its log](bugs/status-passes-before-first-scrub.md)
- [`status` printed stale warnings](bugs/status-printed-stale-warnings.md)
- [A full disk or an early Ctrl-C left `submit` without output](bugs/submit-loses-its-output.md)
- [`submit` printed `pending` for settled trades while their results were arriving](bugs/submit-times-out-while-results-arrive.md)
- [Python 3.13 refused the certificates of a test deployment](bugs/test-certificates-not-strict.md)
- [With 60 s blocks, `submit` printed `unknown` for trades that settled](bugs/timeout-shorter-than-a-block.md)
- [A read failed with 401 after an outage of over 5 minutes](bugs/token-expires-during-read.md)
- [The Rust client sent its token to removed nodes](bugs/tokens-sent-to-removed-nodes.md)
- [A payment was reported as expired, and then applied](bugs/transaction-expired-then-applied.md)
- [The API reference swapped two outcome tags](bugs/transaction-outcome-tags.md)
- [A repeated transaction was unknown once its block was pruned](bugs/transaction-rerun-after-pruning.md)
- [A producer with a wrong system clock refused every transaction](bugs/transaction-uncorrected-clock.md)
- [No transaction executed once the first producers were gone](bugs/transactions-after-producers-replaced.md)
- [Two faulty nodes could falsify the open items](bugs/two-nodes-falsify-open-items.md)
- [An unknown format version was not named, or a file was changed first](bugs/unknown-format-version.md)
- [Any peer could make a node hold and decode 96 MiB](bugs/unrequested-large-frame.md)
- [`wait=true` answered 410 for a batch that had settled trades](bugs/wait-fails-on-pruned-duplicate.md)
- [Waiting submissions took 2.6 GB of a producer's memory](bugs/waiting-requests-bypass-budget.md)
- [`withdraw` reported an earlier trade's result for a reused id](bugs/withdraw-reports-earlier-trade.md)
- [`withdraw` waited once per trade](bugs/withdraw-timeout-per-trade.md)
- [Four schedules with restores that failed](bugs/schedules-with-restores.md)
- [Archives denied trades that had expired late](bugs/late-expiries-unknown.md)
- [A resubmission of a trade that was booked late got `outside_window`](bugs/late-booked-trade-refused.md)
- [An archive could not repair or fill its store](bugs/archive-could-not-repair-its-store.md)
- [An archive restarted 30 times a second on an unwritable store](bugs/archive-restart-loop.md)
- [An auditor's checkpoint called the restored chain bad](bugs/audit-checkpoint-keeps-abandoned-epoch.md)
- [The back office's page showed old figures as current, and denied trades](bugs/back-office-page-showed-old-figures.md)
- [The import dropped a payment, and booked a charge as a payout](bugs/bank-entry-booked-wrongly.md)
- [One bank transaction was booked from its notification and from its statement](bugs/bank-transaction-booked-twice.md)
- [A cancelled trade read as `settled`](bugs/cancelled-trade-read-as-settled.md)
- [A change of the nodes left clients without a producer](bugs/change-leaves-no-reachable-producer.md)
- [A step of all clocks expired trades and halted the chain](bugs/clock-step-halts-chain.md)
- [After `close()`, a withdrawal overtook the same client's batch](bugs/close-forgets-batch-in-flight.md)
- [The member that signed a close-out got the house's trade in its feed](bugs/close-out-shows-foreign-trade.md)
- [Two concurrent look-alike references credited one payment twice](bugs/concurrent-look-alike-payments.md)
- [A connected client ignored the batches of one that its process closed](bugs/connected-client-ignores-closed-clients-batch.md)
- [A race in the filter of corrections could reject a valid block](bugs/correction-filter-race.md)
- [A daemon kept the trust file's lock for its whole life](bugs/daemon-keeps-trust-lock.md)
- [A delayed batch settled terms that its member had corrected](bugs/delayed-batch-matches-corrected-terms.md)
- [`evidence verify` convicted an honest producer](bugs/evidence-convicts-honest-producer.md)
- [Under an extended gate, a superseded replacement was reported as `mismatch`](bugs/extended-gate-reports-mismatch-for-superseded.md)
- [The gateway sent withdrawn terms under an extended gate](bugs/extended-gate-settles-withdrawn-trade.md)
- [With S3's latency, a feed never passed an old, large block](bugs/feed-fetched-pages-one-by-one.md)
- [A trade file stated other terms than those that settled](bugs/file-states-other-terms.md)
- [After a fork from disk images, the nodes with the true blocks exited](bugs/fork-stopped-the-intact-nodes.md)
- [Without two complete archives every disk filled, and the remedy needed the halted chain](bugs/full-disks-halted-the-chain.md)
- [The gateway took all of PostgreSQL's connections, or could not use the server](bugs/gateway-postgresql-connections.md)
- [After a key rotation, the gateway confirmed replaced terms again](bugs/gateway-reconfirms-replaced-terms.md)
- [Four chunked requests blocked a token, and an oversized body broke its connection](bugs/gateway-request-bodies.md)
- [The gateway's tables were wrong after a restore or a failover of their database](bugs/gateway-tables-after-a-restore.md)
- [The gateway served its trading token in plain text on any address](bugs/gateway-token-without-tls.md)
- [After a restart, a refused replacement blocked the withdrawal](bugs/held-refusal-blocks-withdrawal.md)
- [`DELETE` answered `withdrawn` from an earlier trade](bugs/keyed-withdrawal-repeats-earlier-trade.md)
- [The lookup of an old trade gave an earlier result, or none](bugs/lookup-returned-an-earlier-result.md)
- [Several nodes could share one watermark](bugs/one-watermark-for-several-nodes.md)
- [The gateway sent terms that had been withdrawn during an outage](bugs/outage-sends-withdrawn-terms.md)
- [After an outage of 31 min, a chain with risk prices never settled again](bugs/outage-with-risk-prices.md)
- [A payout was ordered twice](bugs/payout-ordered-twice.md)
- [The expiry of positions stalled a large chain for 9 s](bugs/position-expiry-stalls-chain.md)
- [Python refused ordinary values with built-in exceptions, and ignored the system's CA directory](bugs/python-argument-types-and-ca-directory.md)
- [Python calls hung under gevent, in uWSGI's workers and after an exception in `logging`](bugs/python-calls-hang-in-servers.md)
- [A Python client in a daemon consumed data from the application's socket](bugs/python-daemon-reads-application-socket.md)
- [Python's tests asserted less after the binding](bugs/python-tests-lost-assertions.md)
- [A submission that waited for quota got no result when its gate closed](bugs/quota-wait-outlasts-gate.md)
- [One validator that had missed a restore made reads report abandoned trades](bugs/read-from-an-abandoned-epoch.md)
- [A rekeyed network could not be restored onto new addresses](bugs/rekeyed-network-could-not-move.md)
- [A replacement that started during a stall lost to the terms that it corrected](bugs/replacement-in-stall-loses-to-earlier-terms.md)
- [After a restore, `submit` left a withdrawn trade pending at its earlier terms](bugs/rerun-after-restore-keeps-terms-of-withdrawn-trade.md)
- [After a restore, the rerun of a file settled a withdrawn trade](bugs/rerun-after-restore-settles-withdrawn-row.md)
- [A restore from objects abandoned intact final blocks](bugs/restore-abandoned-intact-packs.md)
- [The gateway's withdrawal kept the terms of a refused replacement](bugs/restore-loses-withdrawal.md)
- [Validators signed a used plan, a second plan, or one from a fast clock](bugs/restore-plan-signed-twice.md)
- [A resubmission stayed `pending` for ever after other terms had settled](bugs/resubmission-stays-pending.md)
- [One revocation stopped all of an exchange's trades for 10 s](bugs/revocation-stalls-other-trades.md)
- [A revoked agent's gateway ended settled trades as `unknown`](bugs/revoked-agent-ends-settled-trades-as-unknown.md)
- [One `set-risk-price` stopped all trading](bugs/risk-price-blocks-all-trades.md)
- [The rollback of a failed release committed that release](bugs/rollback-committed-failed-release.md)
- [The rotation of one member's key stopped all trading](bugs/rotation-blocks-all-trades.md)
- [A short rollback, or one after failed writes of the watermark, lost a settled trade](bugs/short-rollback-lost-a-settled-trade.md)
- [A signed restore never resumed](bugs/signed-restore-never-resumed.md)
- [Silent producers delayed the results of late rows by minutes](bugs/silent-nodes-delayed-late-rows.md)
- [`--allow-similar-reference` made a repeated payout exit 0](bugs/similar-reference-option-hid-a-repetition.md)
- [A valid block of over 1.2 s never became final](bugs/slow-block-never-final.md)
- [One slow disk in a bare quorum stopped settlement](bugs/slow-disk-breaks-5-s.md)
- [`upgrade stage` could leave the next binary writable by every user](bugs/staged-binary-writable-by-all.md)
- [A staged binary returned to the old one because of an earlier restore](bugs/staged-release-undone-by-old-restore.md)
- [`status` passed although an archive's store lacked history](bugs/status-passed-with-incomplete-store.md)
- [While one archive was stopped, the gateway never sent a corrected trade again](bugs/stopped-archive-blocks-gateway-trade.md)
- [A client lost the trust file's evidence of a fork](bugs/trust-file-lost-its-evidence.md)
- [A correction that was delayed before its signature undid a later one](bugs/unsigned-correction-undoes-later-one.md)
- [One producer filled every honest producer's blocks with unsigned transactions](bugs/unsigned-transactions-fill-blocks.md)
- [`upgrade status` passed while the chain ran under the old rules](bugs/upgrade-status-under-old-rules.md)
- [`verify` accepted a receipt of an abandoned epoch, and refused the true one](bugs/verify-accepted-an-abandoned-epoch.md)
- [A withdrawal that matched nothing cancelled a valid one](bugs/withdrawal-cancels-withdrawal.md)
- [`withdraw` missed terms that another process had sent](bugs/withdrawal-misses-row-of-other-process.md)
- [Both archives lacked three blocks after a declaration (open)](bugs/archives-lacked-blocks-beside-a-declaration.md)
- [A blocked disk multiplied a node's memory](bugs/blocked-disk-memory.md)
- [The operators booked a trade under an old id](bugs/booking-reused-an-old-id.md)
- [After a restart with a full quota, the gateway sent earlier terms over later ones](bugs/held-terms-replaced-later-ones.md)
- [A restore from the intact node continued the fork](bugs/intact-node-loads-snapshot-of-fork.md)
- [The libraries settled an old row as a second trade](bugs/libraries-settled-an-old-row.md)
- [One lying node made a pending row a `conflict`](bugs/lookup-refused-a-pending-row.md)
- [The lookup of ids trusted a liar beside a slow archive](bugs/lookup-trusted-a-liar-beside-a-slow-archive.md)
- [The median confirmed too few steps of the clock, and too many](bugs/median-confirmed-clock-steps.md)
- [A rotated key's refused replacement made the new key's equal terms a `mismatch`](bugs/refusal-outlived-its-key.md)
- [One reused id stalled the gateway while the object store was down](bugs/reused-id-stalled-the-gateway.md)
- [Nodes on one file system filled it despite their reserves](bugs/shared-disk-fills-despite-reserve.md)
- [Three small messages of a peer caused large amounts of work](bugs/small-messages-cause-large-work.md)
- [The gateway dropped a trade whose replacements had had no effect](bugs/stopped-replacement-dropped-a-trade.md)
- [No trade is sent after 30 minutes without the object stores (open)](bugs/long-store-outage-stops-trades.md)
- [With one silent archive, a short timeout never sent a trade](bugs/short-timeout-sent-nothing.md)
- [A test of peak memory failed because the peak fell](bugs/peak-memory-fell.md)
- [The guide for evidence could not repeat its export](bugs/guide-could-not-repeat-its-export.md)
