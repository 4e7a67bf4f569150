# Design decisions

Each file has one decision: the problem, the options with their numbers, and what failed. Its figures are those of the commit at which it was written.
[Open defects](open-defects.md) is the one list of what is known to be wrong today.

## Protocol

- [The consensus protocol](consensus.md)
- [Finality in three network delays](three-delays.md)
- [Ending a stall with attempts that have no leader](attempts.md)
- [One late block made the following ones late](late-blocks.md)
- [Replaying blocks concurrently](concurrent-replay.md)
- [Forwarding finality proofs](forwarding.md)
- [A repaired producer's old fallback block](repaired-producer.md)
- [How long faulty leaders can omit trades](trade-starvation.md)
- [Changing the set of nodes](epochs.md)
- [Restore certificates](restore-certificates.md)
- [The watermark, and the commands of a restore](watermark.md)
- [The cost of signatures](signatures.md)
- [Naming the cause of a stall](diagnosis.md)

## Data path and network

- [Streams and regional relays](streams.md)
- [Flow control of the streams](flow-control.md)
- [The tail at 3,000 trades/s, and 100 validators on one machine](one-machine-limits.md)
- [The CPU of a validator, and compressed streams](validator-cpu.md)
- [30,000 trades/s from one region, and the time from finality to a receipt](one-region-load.md)
- [Slow validators as relays](slow-relays.md)
- [One core or two for a validator](one-core-validators.md)
- [1,000 validators in four regions](thousand-validators.md)
- [A second relay or erasure coding](erasure-coding.md)
- [Short queues on saturated links](saturation.md)
- [The tail at 3,000 trades/s, and the repair delay](repair-delay.md)
- [Keeping counterparties at the same pace](counterparty-pacing.md)
- [Isolating one party's burst](bursts.md)
- [Catching up across regions](catch-up.md)
- [The peer transport: TCP or QUIC](transport.md)
- [Detecting dead peer connections](dead-connections.md)
- [Detecting a connection that the kernel believes alive](dead-lanes.md)
- [Name resolution and proxies](name-resolution.md)

## Ledger

- [The cost of a trade](trade-path.md)
- [State commitment](state-commitment.md)
- [The memory of pending confirmations](pending-memory.md)
- [Bounding the sum of pending confirmations](pending-pool.md)
- [Correcting, withdrawing and cancelling pending confirmations](corrections.md)
- [Changing a rule without changing stored blocks](rules-versions.md)
- [Administrative transactions](operator-transactions.md)
- [Changing operators, auditors and the threshold](governance.md)
- [Changing zones, limits, the quota and the network delay](changeable-settings.md)
- [Exact payment references](exact-payment-references.md)
- [The day heads in the state](day-heads.md)
- [One table of rules, typed records and postings](ledger-structure.md)
- [A hold only delays a reused id](hold-and-reused-ids.md)
- [A gate extension that waits through an outage](expiry-hold.md)

## Storage

- [The log](log.md)
- [The trade index](trade-index.md)
- [The member index](member-index.md)
- [Checkpoints and snapshot sync](snapshots.md)
- [Pruning](pruning.md)
- [One state machine for old blocks](history-state-machine.md)
- [One budget for the disk](disk-budget.md)
- [A day's trades: restart, join and soak](soak.md)

## API, clients and commands

- [Resending past mute producers](mute-producers.md)
- [The feed: what a client is sent back](feed.md)
- [Feed cursors that identify their block](feed-cursors.md)
- [Read paths](read-paths.md)
- [The height of a new client's first read](first-read.md)
- [Finding a working node for a read](read-failover.md)
- [The latest trade of a reused identity](latest-trade.md)
- [Budgets for the clients of a node](client-budgets.md)
- [Bounding the lifetime of a token](token-lifetime.md)
- [The cost of verification in the Python client](python-client.md)
- [Reading trade files](trade-files.md)
- [Truncated files and other columns](truncated-files-and-other-columns.md)
- [The permanent record of trade ids](permanent-record-of-ids.md)
- [The trust file, and cursors after a restore](trust-file.md)
- [Statements prove that they are complete](complete-statements.md)
- [Reads that belong together have one height](reads-at-one-height.md)
- [One client core without I/O](client-core.md)
- [One receipt file per run](receipt-file.md)
- [Process 1, and volumes of another user](containers.md)
- [Starting 110 nodes on two cores](few-cores.md)

## Targets and baselines

- [Where the time goes](where-the-time-goes.md)
- [Targets for an ordinary network](targets.md)
- [The figures of release 0.1.0](baseline-0.1.0.md)
- [The first baseline](baseline-first.md)

## Findings of tests and reviews

- [What tests of the data path found](data-path-findings.md)
- [What the simulator found](simulation-findings.md)
- [What random schedules found in the fallback](fallback-search.md)
- [Review of the protocol against faulty peers](protocol-review.md)
- [What the fault scenarios found](scenario-findings.md)
- [Faults on separate machines](real-machine-faults.md)
- [Audit of assumptions and of changed tests](assumption-audit.md)
- [Audit of the promises on separate machines](promise-audit.md)

## Superseded, in whole or in part

| Decision | Replaced by |
|---|---|
| [Equivalent payment references](payment-references.md) | [Exact payment references](exact-payment-references.md) |
| [Stall blocks](stall-blocks.md) | [Attempts](attempts.md) |
| [Memory during a stall](stall-memory.md) | [Attempts](attempts.md) |
| [The work of each voting round](voting-path.md) | [Three delays](three-delays.md) |
| [Taking trades off the path from sealing to voting](data-path.md) | [Streams](streams.md) |
| [Who sends a trade to every node](many-machines.md) | [Streams](streams.md) |
| [A producer's burst, and partial delivery](partial-delivery.md) | [Streams](streams.md) |
| [A producer's egress with 1,000 validators](relaying.md) | [Streams](streams.md) |
| [When a client flushes its batches](client-batching.md) | [Streams](streams.md) |
| [The block size limit and the order of a full block](overload.md) | [Flow control](flow-control.md) |

## Bugs

Each file has the finder, the cause, the fix, its cost and its test.

- [A node served abandoned blocks while no archive answered it](bug-abandoned-blocks-below-snapshot.md)
- [An abandoned snapshot kept the disk full](bug-abandoned-snapshot-kept-the-disk-full.md)
- [`account` mixed two heights](bug-account-mixes-heights.md)
- [The only honest producer's stream stopped](bug-acknowledgements-ignored.md)
- [`audit replay --checkpoint` called an altered export valid](bug-altered-export-with-checkpoint.md)
- [A new archive asked every remote peer for each pruned block](bug-archive-asks-pruned-peers.md)
- [An archive's wrong clock stopped all pruning](bug-archive-clock-stops-pruning.md)
- [An archive briefly denied a settled trade whose identity was reused](bug-archive-denied-a-reused-identity.md)
- [An archive's memory grows with its chain](bug-archive-memory-grows.md)
- [Two archives with different gaps blocked each other](bug-archives-blocked-each-other.md)
- [Archives stayed `syncing` after a restore that left blocks on no node](bug-archives-stuck-after-restore.md)
- [An attempt expired during a replay of 600 ms](bug-attempt-expires-during-replay.md)
- [A revoked agent read later trades by delaying its request's body](bug-authority-checked-before-wait.md)
- [`awaiting` listed a confirmation that its own block had cancelled](bug-awaiting-cancelled-confirmation.md)
- [A backfill filled the disk of a pruning node](bug-backfill-fills-pruning-node.md)
- [A backup of a validator that was catching up halted a restored network](bug-backup-during-catch-up.md)
- [`bench` read no final balance after every node was replaced](bug-bench-readers-miss-node-change.md)
- [A faulty producer could build under the old rules after an upgrade](bug-block-under-old-rules.md)
- [A byte order mark became part of a trade id](bug-byte-order-mark-in-trade-id.md)
- [A change to validators without a safety record halted the chain](bug-change-to-uninitialised-validators.md)
- [The checkers excused P5 and P6](bug-checkers-excuse-time-promises.md)
- [The Rust client found no current node through some live endpoints](bug-client-misses-current-epoch.md)
- [`submit` and `--follow` ignored the rotation of their key](bug-commands-outlive-rotation.md)
- [A row that was commented out settled](bug-commented-row-settles.md)
- [Two operators who signed one file at once lost a signature](bug-concurrent-signers-lose-signature.md)
- [A counterparty could keep `withdraw` from sending anything](bug-counterparty-blocks-withdrawal.md)
- [A crash left retired keys in free blocks](bug-crash-skips-key-erasure.md)
- [A trade before the first credit limits was rejected for good](bug-credit-rejected-before-first-limit.md)
- [A truncated row settled at a wrong price, and stray quotes dropped a row](bug-damaged-row-accepted.md)
- [The dashboard showed old figures as current](bug-dashboard-showed-old-figures.md)
- [A delayed replacement reverted a later one](bug-delayed-replacement-reverts-correction.md)
- [`deploy` could not replace an expired proposal](bug-deploy-after-expired-proposal.md)
- [`devnet up` timed out with blocks of 60 s](bug-devnet-up-times-out.md)
- [A directory was decoded before it was verified](bug-directory-decoded-before-verification.md)
- [Errors showed anyone who is a member, an agent or an operator](bug-directory-readable-without-token.md)
- [An outage of 1 s ended `audit export` and `statement`](bug-download-fails-after-short-outage.md)
- [A snapshot download left its source in the node's own region](bug-download-leaves-near-source.md)
- [An emptied node joined an epoch that a restore had abandoned](bug-emptied-node-joins-abandoned-epoch.md)
- [The height of `/v1/epochs` decreased](bug-epochs-height-decreases.md)
- [Pending trades expired after repeated or short outages, despite a waiting extension](bug-expiry-after-repeated-outages.md)
- [An export lacked the last blocks before a gap](bug-export-lacks-blocks-before-gap.md)
- [`audit export` deleted verified blocks after a restore](bug-export-shrinks-after-restore.md)
- [An export could not continue after a tail of zeros](bug-export-with-a-zero-tail.md)
- [A scan that failed midway looked complete behind nginx](bug-failed-scan-complete-behind-nginx.md)
- [A fallback block took a backup's slot](bug-fallback-replaces-backup.md)
- [One false chunk held a snapshot download for ever](bug-false-chunk-holds-snapshot.md)
- [A delivery on 9999-12-31 had no readable JSON form](bug-far-delivery-in-json.md)
- [One archive with a fast clock failed every lookup of an unknown trade](bug-fast-archive-refuses-tokens.md)
- [A clock over 24 h ahead failed every command](bug-fast-clock-refuses-token.md)
- [A feed that started at a damaged block answered 200](bug-feed-opens-at-damaged-block.md)
- [A file was read with the names of the genesis file](bug-file-read-with-genesis-names.md)
- [A first read of 100 validators failed at 100 kbit/s](bug-first-read-on-slow-link.md)
- [Routes ignored the parameters of other routes](bug-foreign-query-parameters.md)
- [Replacing two disks in turn forked the chain](bug-fork-after-sequential-disk-replacement.md)
- [Restored validators resumed an earlier, smaller epoch](bug-fork-in-earlier-epoch.md)
- [A node on an abandoned branch kept serving it](bug-forked-node-keeps-serving.md)
- [A full disk aborted a node](bug-full-disk-aborted-a-node.md)
- [Health checks passed while a node lacked final blocks](bug-health-checks-ignored-missing-blocks.md)
- [A change of the nodes cut off the only holders of old blocks](bug-history-cut-off-by-node-change.md)
- [`host start` missed a late exit, and skipped a dying process](bug-host-start-misses-late-exit.md)
- [Statements and local times depended on the host's tzdata](bug-host-time-zone-rules.md)
- [A node with 1,024 file descriptors could not rebuild its index](bug-index-rebuild-exhausted-descriptors.md)
- [`init` refused a new volume](bug-init-refused-lost-and-found.md)
- [A producer that had been cut off ended a healthy term](bug-isolated-producer-complains.md)
- [Removed and keyless nodes reported `active`](bug-keyless-and-removed-nodes-look-healthy.md)
- [Lagging feeds each rebuilt every block](bug-lagging-feeds-rebuild-every-block.md)
- [Two large files got `quota_exceeded` for up to half of their rows](bug-large-files-exceed-quota.md)
- [After the clocks had jumped by hours, `bench` lacked thousands of results](bug-late-trades-wait-for-lookups.md)
- [Paused and mute leaders timed out one after another](bug-leaders-time-out-in-turn.md)
- [A payment of release 0.1.0 was credited twice, or blocked all others](bug-legacy-payment-credited-twice.md)
- [A peer could add mismatches to a snapshot of rules version 1](bug-legacy-snapshot-mismatches.md)
- [Behind nginx, a settled trade with `//` in its id was unknown](bug-lookup-behind-normalizing-proxy.md)
- [After slow transfers, one lost answer delays a node's catch-up by up to two minutes](bug-lost-answer-delays-catch-up.md)
- [Too low a network delay could not be corrected](bug-low-network-delay-halts-chain.md)
- [Many clients in one process used up its descriptors](bug-many-clients-exhaust-descriptors.md)
- [A file of the member index could hide a member's trades](bug-member-index-file-of-another-range.md)
- [Reads with a future `min_height` held a validator's API](bug-min-height-bypasses-budget.md)
- [A later batch's `mismatch` resolved another process's submission](bug-mismatch-of-a-later-batch.md)
- [A network delay of 100 ms aborted every node](bug-network-delay-abort.md)
- [A change of leader cost a silent primary's slot](bug-new-leader-restarts-producer-timeout.md)
- [A client of release 0.1.0 cannot read `withdrawn` or `outside_limits`](bug-new-outcomes-in-old-clients.md)
- [A change to nodes without a working quorum was accepted](bug-node-change-without-quorum.md)
- [A node of an abandoned epoch passed the check before a change](bug-node-of-abandoned-epoch-added-again.md)
- [A node that was renamed with its keys could not take part](bug-node-renamed-with-its-keys.md)
- [An emptied node stayed in an intermediate epoch](bug-node-stuck-in-intermediate-epoch.md)
- [The replay of a final block kept a validator from voting for trades](bug-obsolete-replay.md)
- [A client of release 0.1.0 cannot repeat a trade that came before its reused id was free](bug-old-client-repeats-early-trade.md)
- [An old file settled a corrected trade a second time](bug-old-file-settles-replaced-terms.md)
- [The rerun of an old file, or of `withdraw`, printed `unknown` for every row](bug-old-file-stays-unknown.md)
- [A settled trade was reported as `outside_window`](bug-old-result-reported-as-refusal.md)
- [An older gap kept an archive from returning to its complete index](bug-older-gap-keeps-archive-index-incomplete.md)
- [One archive could deny a settled trade](bug-one-archive-denies-trade.md)
- [One node could hold an export or slow the feed](bug-one-node-holds-download.md)
- [One faulty peer set the limits of honest streams and blocks](bug-one-peer-sets-data-path-limits.md)
- [One server counted as several validators](bug-one-url-counts-as-quorum.md)
- [The only archive could turn a settled trade into `outside_window`](bug-only-archive-denies-result.md)
- [Followed open items returned to older state](bug-open-items-go-backward.md)
- [A watcher of open items slept for nine times an outage](bug-open-items-pause-after-outage.md)
- [On a slow link, `submit` printed `unknown` for a settled file](bug-open-items-starve-submit.md)
- [A node ignored its own log above a gap](bug-own-log-ignored-above-gap.md)
- [A payment in the block of a member's admission was in no feed](bug-payment-in-admission-block.md)
- [A reference with a lower-case look-alike was credited twice](bug-payment-look-alike.md)
- [Pending confirmations exceeded their bound after admissions](bug-pending-total-after-admissions.md)
- [Commands mishandled pipes and `nohup`](bug-pipes-and-hangups.md)
- [After a burst from 1,000 participants the chain finalized one block in 11 s](bug-producer-scans-signers-per-event.md)
- [A lagging node could form proofs that nobody accepts](bug-proof-with-too-many-headers.md)
- [A node served a pruned block from its cache](bug-pruned-block-in-cache.md)
- [Pruning ignored changes of the archives](bug-pruning-ignored-changes-of-the-archives.md)
- [Nodes pruned on the old statement of an archive that was down and empty](bug-pruning-on-a-stale-statement.md)
- [Closing the Python client overwrote the application's files](bug-python-close-corrupts-files.md)
- [Two nodes could falsify Python's open items](bug-python-colluding-open-items.md)
- [Python accepted two different ends of one epoch](bug-python-conflicting-epoch-proof.md)
- [Python found no current node through restarted removed nodes](bug-python-epoch-discovery.md)
- [A far delivery stopped Python's feed](bug-python-far-delivery.md)
- [One lying node hid a settled trade from Python's proven feed](bug-python-feed-hides-result.md)
- [A forked Python client returned another request's answer](bug-python-fork-shares-connections.md)
- [Idle Python clients kept the process's last descriptors](bug-python-idle-descriptors.md)
- [Python reached no node through nginx at an IPv6 literal](bug-python-ipv6-host-header.md)
- [Python reported `outside_window` for a settled trade](bug-python-late-resubmission.md)
- [Python missed a restore, or reported it late](bug-python-missed-restore.md)
- [Three near producers kept a Python batch from the honest ones](bug-python-near-producers-starve-batch.md)
- [Python could not list 180 open items from 46 validators at 256 kbit/s](bug-python-open-items-on-slow-link.md)
- [Python kept `pending` after a rotation had cancelled the confirmation](bug-python-pending-after-rotation.md)
- [One pruned duplicate left a Python submission's other trades unknown](bug-python-pruned-duplicate.md)
- [Python gave up on trades over the quota while quota was being released](bug-python-quota-exceeded-in-large-submission.md)
- [Python reported `quota_exceeded` for a pending trade](bug-python-quota-refusal-after-withdrawal.md)
- [One node could make Python's receipts invalid](bug-python-receipt-not-canonical.md)
- [Python reported a refusal for a pending trade, or repeated it without end](bug-python-refusal-of-pending-trade.md)
- [Two Python replacements in one stall had no order](bug-python-replacements-in-stall.md)
- [A revoked agent's `submit` raised after trades had settled](bug-python-revoked-agent-raises.md)
- [One node slowed Python's feed to five blocks per second](bug-python-short-feed-pages.md)
- [Python read old state from removed or cut-off nodes](bug-python-stale-reads.md)
- [Python sent its token to removed nodes](bug-python-tokens-to-removed-nodes.md)
- [One node held Python's reads, and a slow link never finished them](bug-python-trickling-node.md)
- [Python's watcher slept for nine times an outage](bug-python-watcher-sleeps.md)
- [Python's withdrawal signed the unwanted terms again](bug-python-withdrawal-settles-earlier-terms.md)
- [Python raised exceptions that its manual excludes](bug-python-wrong-exceptions.md)
- [A full client returned `QueueFull` after a rotation](bug-queue-full-after-rotation.md)
- [`quota_exceeded` was reported for a confirmation that was pending](bug-quota-refusal-after-withdrawal.md)
- [Two processes could overwrite each other's receipt](bug-receipt-file-race.md)
- [A refused trade was signed again in every block](bug-refusal-signed-again-without-end.md)
- [A rekeyed leader's peers missed its epoch proof](bug-rekeyed-leader-loses-proof.md)
- [Where P5 and P6 still fail](bug-remaining-time-bounds.md)
- [A signature under a replaced key voided a proposal](bug-replaced-operator-key.md)
- [A rerun reported a refusal for terms that were pending](bug-rerun-reports-refusal-of-pending-trade.md)
- [Every restart of a validator made its peers warn of a wrong key](bug-restart-logs-wrong-key.md)
- [A restart marked missing blocks as pruned](bug-restart-marked-missing-blocks-as-pruned.md)
- [A restore in the manual's order abandoned the newest backup](bug-restore-abandons-newest-backup.md)
- [The Rust client reported a restore only after the chain had regrown](bug-restore-reported-late.md)
- [A segment that was copied back from a backup was ignored](bug-restored-segment-ignored.md)
- [Segments of a backup stopped a node whose disk had been replaced](bug-restored-segments-collide.md)
- [Rotating back to an earlier key revived its tokens](bug-retired-key-revives-tokens.md)
- [A node that was rekeyed onto another machine kept its retired keys](bug-retired-keys-not-erased.md)
- [One retransmission cost a live producer its slot, or failed an attempt](bug-retransmission-costs-slot-or-attempt.md)
- [The Rust client made no progress on slow links](bug-rust-client-on-slow-links.md)
- [Saturated links replaced a working leader](bug-saturated-links-replace-leader.md)
- [A scenario gave up on a transaction after 10 s](bug-scenario-transaction-timeout.md)
- [A scrub never reached some blocks](bug-scrub-never-finished.md)
- [An archive missed damage to its last segment](bug-scrubber-missed-damage.md)
- [The manual's backup command kept the first backup](bug-second-backup-nests.md)
- [A node's secret key file was read as its public one](bug-secret-file-read-as-public.md)
- [An archive lost a SIGTERM during its restart](bug-signal-lost-during-restart.md)
- [A quorum waited 11 s after a paused validator had caught up](bug-slow-resumption-after-pause.md)
- [A restored quorum waited for a lengthened attempt](bug-slow-resumption.md)
- [A snapshot download restarted for ever](bug-snapshot-download-restarted-for-ever.md)
- [A `.next` file that was a link to the key file destroyed the keys](bug-staged-link-erases-keys.md)
- [A first read returned old state from a removed or isolated node](bug-stale-first-read.md)
- [A first read could precede the start of its epoch](bug-stale-read-after-shrinking.md)
- [A stall without a named cause had no alert for 90 s](bug-stall-without-alert.md)
- [`host start` exited 0 for a node that exited at once](bug-start-missed-an-exit.md)
- [A statement could end early while its node filled a gap](bug-statement-ends-at-backfill.md)
- [One node could omit trades from a verified statement](bug-statement-omission.md)
- [A large statement never completed below 800 kbit/s](bug-statement-on-slow-link.md)
- [A slow JSON or CSV statement sent nothing until 32 KiB were ready](bug-statement-silent-until-first-chunk.md)
- [`status` passed in an epoch without a quorum](bug-status-passed-in-a-dead-epoch.md)
- [`status` checked the nodes of an old epoch](bug-status-passed-in-an-old-epoch.md)
- [Health checks passed before a node had read its log](bug-status-passes-before-first-scrub.md)
- [`status` printed stale warnings](bug-status-printed-stale-warnings.md)
- [A full disk or an early Ctrl-C left `submit` without output](bug-submit-loses-its-output.md)
- [`submit` printed `pending` for settled trades while their results were arriving](bug-submit-times-out-while-results-arrive.md)
- [Python 3.13 refused the certificates of a test deployment](bug-test-certificates-not-strict.md)
- [With 60 s blocks, `submit` printed `unknown` for trades that settled](bug-timeout-shorter-than-a-block.md)
- [A read failed with 401 after an outage of over 5 minutes](bug-token-expires-during-read.md)
- [The Rust client sent its token to removed nodes](bug-tokens-sent-to-removed-nodes.md)
- [A payment was reported as expired, and then applied](bug-transaction-expired-then-applied.md)
- [The API reference swapped two outcome tags](bug-transaction-outcome-tags.md)
- [A repeated transaction was unknown once its block was pruned](bug-transaction-rerun-after-pruning.md)
- [A producer with a wrong system clock refused every transaction](bug-transaction-uncorrected-clock.md)
- [No transaction executed once the first producers were gone](bug-transactions-after-producers-replaced.md)
- [Two faulty nodes could falsify the open items](bug-two-nodes-falsify-open-items.md)
- [An unknown format version was not named, or a file was changed first](bug-unknown-format-version.md)
- [Any peer could make a node hold and decode 96 MiB](bug-unrequested-large-frame.md)
- [`wait=true` answered 410 for a batch that had settled trades](bug-wait-fails-on-pruned-duplicate.md)
- [Waiting submissions took 2.6 GB of a producer's memory](bug-waiting-requests-bypass-budget.md)
- [`withdraw` reported an earlier trade's result for a reused id](bug-withdraw-reports-earlier-trade.md)
- [`withdraw` waited once per trade](bug-withdraw-timeout-per-trade.md)
