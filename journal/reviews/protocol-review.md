# Review of the protocol against faulty peers

These findings are on release 0.1.0 and earlier builds, whose [data path](../data-path/streams.md) and [stall handling](../protocol/attempts.md) have been replaced. [Open defects](../open-defects.md) has what still applies.

## Problem

The simulator's fault modes wrap an honest node, so they send what an honest node would, slightly altered. A peer that
composes its own messages was untested. `crates/consensus` was read line by line by a model that had not written it.
Each suspicion became a test first, and was fixed once that test failed.

Hardware: AMD EPYC, 32 vCPU, shared with other jobs. Memory figures are from `cargo test -p hinterland-consensus`.

## Findings

No way to fork the chain, to finalize an invalid block or to panic a node was found.

| Defect | Before the fix | Fix |
|---|---|---|
| A node with two or more final blocks to execute waited only for write sets. If every machine lost power before publishing them, nobody could serve them | Height 3 was not reached | Replay once the sync request is 250 ms old |
| Admission ignored the epoch when it looked for a rival block, and evidence did not. A producer could plant a rival that made validators refuse the proposed block and penalize the honest leader that served it | No vote | One `conflicts_with` for both |
| A primary that was late once got a backup 100 ms before its slot. The backup's block could be final before the primary started, so it stayed unreliable and a censoring backup kept its slots | Found by `simulate --count 20000`, in one seed | A live primary gets 100 ms of its slot first |
| Only childless blocks were evicted, and empty blocks cost no quota, so a producer could extend one chain for ever | 455 KB per 1,000 slots | Evict a block with its descendants |
| The same chain, built by an honest producer at a faulty leader's request | 2.3 MB per 1,000 slots | The same |
| A requested block was exempt from every limit, and a leader could name any block, with any number of ancestors | 457 KB per 1,000 proposals of empty blocks | Fetch only certified ancestors; a block over the quota evicts its producer's other blocks |
| Each proposal queued a write | 50 pending for 50 proposals | One pending safety record |
| Catch-up did not wait for the disk | 100 pending for 100 blocks | At most 64 unpublished blocks |
| With that limit, a node with a hung disk kept every certified block | 336 of 400 held | Keep certified blocks only within 256 heights |
| Each status request cost a BLS signature | 200 signatures in 100 ms | One per sender in 50 ms |
| Any leader could make nodes verify old certificates, in proposals for its future terms | Verified, with no penalty | The justification must prove the term |
| A sync peer could supply a valid proof with every header since the block, which was stored and copied into receipts | Accepted | At most 1,024 headers |

The starvation of recovery by a stream of new nonces was found here and in simulation at the same time.

## Options that were only reasoned about

- A count limit per producer instead of eviction: a producer could fill it at the validators and give the leader a
  further block, which they could then never fetch.
- Always replaying instead of waiting for write sets: a slow validator would start a 600 ms replay before each response.

## Wrong guesses

- The first flood test passed with the block quota removed. One message in 100 failed verification, which muted the
  peer for most of the run, and the simulated disks dominated the measured memory. The test now floods with verifiable
  messages and measures what killing the nodes frees: at most 350 KB for ten nodes, and 797 KB without the quota.

## Design of the mutation check (reasoned, not measured)

- Removing the check of the lock or of the last vote from `safety_rules.rs` changes little by itself, because the
  validator filters such proposals first. The lock mutation removes both checks, and the other attack restarts the
  validator between the two proposals.
- With four validators, one wiped validator that skips recovery acts like one Byzantine validator, which is tolerated.
  The two recovery mutations are therefore caught as a height that decreases, and not as a fork.

## Fuzzing

`cargo +nightly fuzz run --sanitizer none -a TARGET -- -fork=2 -max_total_time=200 -malloc_limit_mb=64` found nothing.

| Target | Executions | Edges |
|---|---|---|
| `wire_decoder` | 19,651,123 | 859 |
| `receipt_verifier` | 16,558,551 | 4,047 |
| `log_reader` | 566,432 | 2,669 |

## Second review: rates, repair and compact blocks

By a model that had written none of the code. Each test failed before its fix.

| Defect | Before the fix | Fix |
|---|---|---|
| Repair checks a write set against `results_root` only, which did not commit to the indexes of `Pending` outcomes | One root for two write sets | The salts of the leaves absorb the outcomes. No proof or receipt changes its format |
| No rate limit on `BlockRequest` | 1,000 blocks in 1 s | Each costs its peer the block's fetch delay, with a burst of 2 s |
| No rate limit on `BuildRequest` | 1,000 blocks in 1 s | Two per block interval and term, with the same burst. The latest request waits |
| A leader could cause safety records at fsync speed | 1,000 votes in 1 s | Eight per block interval and term, with the same burst. The latest proposal waits |
| A false recovery certificate had no penalty | | It names its nonce. One for another nonce is dropped unverified, and any other failure is penalized |
| Peers dropped a compact block with more batches than confirmations, which any transaction can cause | Neither assembled nor fetched | The limit is `max_block_size` |
| A participant could submit one batch with two signatures, and force a fetch of each block | Not assembled | A compact block names the digest of id and signature |
| A standby's block during a stall named batches that faulty producers had streamed to it alone | Gap of 4.77 s at 50 ms delay; the standby used 336 of its 380 ms | Small blocks are sent whole from 1.25 s after the last final block: 4.64 s |
| The pool counted encoded bytes | 447 MB for 262,144 batches of one trade, under a limit of 64 MiB | It estimates decoded memory, under a limit of 192 MiB |
| A batch that never expires retained the ids of all later batches of its producer | 65 KB per 2,000 batches | Removal from an ordered map |
| The layer held every block that failed replay until the next final block | | Released on the report |
| Any peer's copy of a block cancelled its fetch, even if the protocol dropped that copy | No fetch | Only the producer's copy does |

Found by reading and fixed without a test of its own: each `Batches` message repeated the lookups of every incomplete block.

The first two versions of the stall scenario showed nothing, because the honest standby only had to confirm a certified
block. The faulty leaders must also hide their certificates. Two scenarios filtered on `Message::Block` and had not
followed the change to compact blocks.

## Third review: stalls, early proposals, pacing and relays

By a model that had written none of the code. Each test failed before its fix. Times are simulated, at 50 ms delay.

| Defect | Before the fix | Fix |
|---|---|---|
| The leader's signature covers neither `justify` nor `size_limit`, and a proposal was accepted from any peer. A faulty producer that forwarded it first with another valid certificate made validators refuse the view and drop the leader's copy | No vote. Every honest leader was replaced, until the faulty producer led | Only the leader's copy counts |
| A `BuildRequest` with a `size_limit` of 2³² − `base_block_size` made the mempool divide by zero | Any leader, and so any producer, could abort every producer that held a batch | The producer limits it to `max_block_size` |
| A faulty standby asked one validator at a time for a handover, so no honest leader saw f + 1 timeouts. It revealed the certificate during a stall, which restarted the order of the standbys | The gap grew with the time of the revelation, and passed 5 s at 2.1 s | Each standby has a rotation of its own, so a handover's terms precede the next standby's: at most 4.17 s |
| A faulty producer could use up its quota, so that validators dropped the block that a standby sends ahead of its proposal | No vote before a fetch | A block from the term's leader is admitted like a proposed one |

Two other fixes for the withheld certificate were only reasoned about:

- Resuming at the interrupted standby needs state on which validators can disagree, and lets faulty leaders choose between two
  orders of the standbys, and so avoid the honest one.
- Repeating a handover timeout for ever, and joining no dedicated leader's term in a stall, still leaves a withheld certificate
  if the faulty nodes ask f + 1 validators just before the stall.

The new order changed the expected terms in two unit tests. Another model accepted that: the tests of the properties, that no
standby repeats before each has led and that each rotation starts with another, are unchanged.

The first scenario for the forwarded proposal passed without the fix. Its attacker hosted the first standby, which took over
and filled every slot.

The design review that followed split `leader/mod.rs` and `producer/mod.rs`, and left one computation of the stall time. The trace
hashes of seeds 0 to 599 did not change.

## Fourth pass: the known defects

Each test failed before its fix.

| Defect | Before the fix | Fix |
|---|---|---|
| A leaf names its signer and terms but not its batch. A client took the first refusal of its terms for its own, although another process with its key could have caused it | `quota_exceeded` for a pending confirmation, or in place of `mismatch`, in both clients | Confirm again when the proven results leave the outcome open |
| A client buffered and decoded a feed frame of up to 512 MiB before it verified it | It waited for the rest of such a frame | The finality proof comes first. After 1 MiB, the verified header limits the length |
| The leader applied its size limit to `confirmation_count`, which only the replay checks, and proposed before the replay | A block of 1,000 confirmations that stated 1 was proposed | A block with over 1 KiB per stated confirmation waits for the replay |

These options were only reasoned about:

- The session's frame already says which results are whose, but no proof covers that, so a lying node could swap them.
- A leaf that commits to its batch would be exact, and would change every receipt. Refusing a participant for the rest of a block
  after its first `quota_exceeded` would need no client logic, and would change the ledger's rules.
  [Small groups now stay encoded](../ledger/pending-memory.md) instead.
- Confirming again after every refusal in a block with another process's batch would let two processes at their quota retry for ever.
  The rule therefore needs a foreign batch that comes first, and either a later release of quota or two different refusals.
- A frame limit from `max_block_size` would still be about 360 MB with the default genesis, whatever the blocks hold.

A retry has a wrong answer of its own: `suspended` leaves the earlier confirmation pending. The client therefore repeats such a
confirmation in every block until the suspension ends or the gate closes. That was still inexact: if over 10,000 confirmations
expired at that moment, or expiry was on hold after an outage, it reported `outside_window` for a confirmation that was pending, and that a gate extension
could still settle. It now repeats the confirmation until the verified headers exclude both cases.

## Fifth pass: groups, leads, compression and frames

Reading found no way to different roots: `payload_root` covers the signatures that a group commits to, compaction depends only on
committed bitmaps, and the levels of the index decide no result. A batch cannot carry unused names, so it cannot be padded. The import
refused each of the 11,760 single-bit changes to the chunks of a snapshot with a whole and a compacted group. No code changed, and two costs remain:

- A group has a fixed cost that `pending_quota` does not count. In a temporary test, one ledger's resident memory grew by 257, 368 and
  1,504 bytes per pending confirmation with batches of 1,000, 10 and 1 (100,000 confirmations, one run each). At the default quota that is
  750 MB per participant. Counting groups against the quota would bound it, and would change the ledger's rules.
  [Small groups now stay encoded](../ledger/pending-memory.md) instead.
- A participant can flood as an agent, which gives it no lead, and withhold its own confirmations. A counterparty's trades with it then get
  1/32 of an equal share, and that counterparty's other trades wait behind them. This was only reasoned about.

## Fifth pass: the clients

| Defect | Fix |
|---|---|
| Feed pages, proven statements and the Python client's responses were decoded before they were verified, up to 512 MiB. The Rust client's other reads had 64 MiB, which honest positions in 1,000 zones can exceed | Each route has its own limit (`docs/concepts/security.md`) |
| The Python client fetched epoch proofs only for a response that had a proof. If every validator of its epoch had left, it never found the new ones | It also fetches them after `syncing`, as the Rust client does |
| The Rust client's search for a first block had 1 s, and opening the feed had 450 ms. With slower nodes it never started, and with more than eight silent ones it never asked the rest | Both timeouts grow |
| A Rust read panicked if no node of the latest epoch had an `api_url` | It returns an error |
| If an agent was revoked between a `duplicate` and the Rust client's request for the original result, the client repeated the refused request indefinitely, and held back the other duplicates in it | After `forbidden` from f + 1 validators it submits those trades again, so the ledger proves each answer |
| With a round trip over 250 ms to every node, a feed frame that exceeded TCP's initial window always timed out, and so did the request for another node's height | Both wait 1.5 times as long as opening the feed took, if that is longer. Between frames the timeout stays 250 ms. The tests' mock delays the bytes beyond the window; no real network was measured |

A page had no useful bound, because its `batch_ids` and headers did not count as entries: only the 100 ms limited them. They now
count, so all but the last block fit in 18 MB, and `next_height` names the header that bounds the rest. A limit from
`max_block_size` alone was only reasoned about: it would be over 300 MB with the default genesis.

## Left open in release 0.1.0

These were found by reading, and have no test.

| Limit | Why it stays |
|---|---|
| A faulty producer that keeps reconnecting keeps the validators' timeouts from doubling. That matters only if the network or the validators are slower than the timeouts allow for | The reset is what gives a returning honest producer its term within 5 s. A validator cannot tell the two apart. With one reset per producer and stall, an honest producer that returns twice would wait for six terms of 4 × 380 ms |
| A relay forwards whatever a producer sends it, so a faulty producer multiplies its traffic by the size of a group | The producer can sign anything, so only a rate limit helps. One relay can honestly carry a whole block of 64 MiB per interval, which is 1 Gbit/s per member. A lower limit would have to follow the leader's size limit, and drop honest batches when that is stale |
| A validator that lacks a batch of a proposed block can send two requests: for the missing batches to the block's sender and, if they are late, for the whole block to the leader | Either may be faulty, so dropping one request adds a timeout of at least 150 ms to that case. The producer also needs its request: if that block then loses its height, it streams the other producers' batches again |
| A proposal that repeats an older certificate is replaced once if its round takes over 2δ + 10 ms | The leader cannot tell whether a validator has a higher lock. It costs one round |
| A faulty producer or leader that streams a producer's batch first, and then floods its own share of the pool, evicts that batch | It costs one request for the missing batches per block, and nothing for a small block during a stall |
| Each dedicated leader can fill 192 MiB of every node's pool, as a producer can | A leader that forwards a dead producer's block answers the requests for its batches, and those answers enter the pool |
| A directory of up to 64 MiB, and a proven statement's frame of up to 191 MB with the default genesis, are decoded before they are verified | No header bounds the directory, and a statement's frame has its height and proof last |
