# A validator's CPU time per trade

With 40 members and random ids, a one-core validator needed 4.4 µs per trade. It now needs 2.6, and carries 350,000 trades/s instead of about 220,000. **The aims of 400,000/s on one core and 600,000/s on four are missed.**

## Method

Whole nodes ran on an idle AMD EPYC (Zen 3) with 32 vCPU, with the commands in [Performance](../../docs/reference/performance.md#validators-with-one-core). Each figure is one run, and not three alternating ones, for lack of machine time.
`perf` sampled one validator, and each sample went to the innermost frame of this project.

Single changes were timed in one process that decodes runs, verifies, replays and encodes blocks, on one core of a busy machine. Two cores of that machine differ by 5%, so both builds alternated on the same one.
That process needed 1.56 µs per trade where a node needed 4.4. The difference pointed to the cost per chunk, before any profile did.

## What each change gained

| Change | Gain per trade | Measured in |
|---|---|---|
| [Longer chunks](../data-path/chunk-size.md#the-second-attempt) | 1.5 µs | A node at 200,000/s |
| [Huge pages and a longer purge delay](../data-path/huge-pages.md) | 300,000/s are carried instead of collapsing. Huge pages alone give 0.06 µs in the replay | A node; one process |
| [The column decoder](../data-path/column-encoding.md#the-encoder-and-the-decoder-again) | 0.05 µs | One process |
| Settlements as one array per reader, and positions summed by hour | About 0.04 µs | One process: 651 and 664 ns against 627 and 603 |
| Prefetch instructions instead of loads, one hash per identity, and the result tree by subtree | None that exceeds the noise with 40 members. 0.1 µs with 2,000 | One process: 1,319 and 1,445 ns against 1,225 and 1,282 |

The last figures below also have the [hints for signatures](../../docs/internals/data-path.md#streams), and producers that send fast streams directly to a few validators of one region. Forwarding had cost about 0.3 µs.

## Against the roofline

The figures are ns per trade. The floors are estimates from the primitives.

| Stage | At 200,000/s before | At 350,000/s now | Floor | What the floor is |
|---|---|---|---|---|
| Protocol thread | 2,365 | 557 | 300 | 170 bytes of BLAKE3, 60 of AES-GCM, three copies, and a signature per 1,400 trades |
| Verifier | 390 | 306 | 190 | Five BLAKE3 compressions at 23 ns, and a signature per batch |
| Executor | 1,010 | 937 | 400 | 90 of SHA-256, 70 of BLAKE3, and seven cache misses that overlap |
| Trade index | 260 | 311 | 180 | 48 bytes written about twice to tmpfs, at 1 ns per byte |
| Log and checkpoints | 230 | 254 | 170 | 144 bytes written |
| Feeds, scrubbing and all else | 100 | 306 | 0 | |
| **Total** | **4,355** | **2,671** | **1,240** | |

The executor takes 0.6 µs in one process and in a node at 100,000/s, but 0.94 near saturation. There it also verifies and hashes what the verifier has not reached.

## Near saturation the cost rises

At 370,000/s the profile shows three things that a node with spare time lacks.

| Cost (ns) | Cause | Remedy |
|---|---|---|
| 187 in the index's lookups | The flush thread had low priority, so frozen memtables wait, and the executor builds and probes a hash table for each | Built, see below |
| 204 on the executor's ordered thread | Probably blocks that the node applies from their write sets after it has fallen behind | |
| 218 for proofs and HTTP | Clients have their feeds on this validator, and the first proof hashes the result tree again | Not tried: keep the tree from the replay on a node with an open feed |

A memtable of 131,072 entries or more is now written at normal priority. Smaller ones keep the low priority, so that nothing changes below about 260,000 trades/s. In one process on a full core, with blocks
of 180,000 trades, the replay took 689, 985, 651 and 678 ns per trade before, and 566, 565, 570 and 564 after, in alternating runs. Its wall time fell from about 800 to 620. No whole node was measured with this change.

At 400,000/s the network collapsed to 133,000/s, with three changes of the term and 76,317 `quota_exceeded`, while the validators averaged 0.68 cores. The cause was not found.

## Four cores

| Offered | p50 and p99 (ms) | A validator's cores | A producer's protocol thread | `bench`: its busiest worker, and its tracker |
|---|---|---|---|---|
| 500,000 | 559, 962 | 1.3 | 0.49 | 0.65, 0.54 |
| 550,000, under `perf` | 719, 1,592 | 1.6 | | 0.76, 0.73 |
| 600,000 | 2,802, 3,355 | 1.7 | 0.68 | 0.72, 0.74 |
| 600,000, under `perf` | 2,130, 4,583 | 1.4 | 0.60 | |

No thread of a validator exceeds 0.36 cores. `bench` takes 9 to 11 µs per trade, of which the clients' trackers, their hashing and their copies of trades are about half. One member is party to about 40% of the trades, and its client is one task.
That task is the first suspect. Several `bench --shard` processes would tell, and were not run. Of a producer's protocol thread, 0.43 of 1.0 µs per trade is pacing and selection.

With seven producers, three leaders and two archives, the 16 shared cores are full at 400,000/s, because every node replays every block.

## Wrong guesses

- Splitting the settlements into arrays was to save 0.1 µs. Its gathers had been slow because of misses of the translation buffer, which huge pages had already removed.
- A read buffer below TLS was planned, and already existed.
- jemalloc was 10% faster in one process, and [no faster in a node](../data-path/huge-pages.md#another-allocator).
