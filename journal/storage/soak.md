# A day's trades: restart, join and soak

## Problem

A day at 3,000 trades/s leaves up to 260 million identities in the trade index. A start read all of them twice, a snapshot was
loaded with one request in flight, and no run had been long enough to show growth.

All figures are from an AMD EPYC with 32 vCPU and ext4 on a virtual disk. Other work kept the load average between 4 and 236, so
it is given with each time. `docs/reference/scaling.md` has the commands.

## Measuring a day's index on real processes

Eight nodes with 25 GB each did not fit. `fill_devnet` executes a day of blocks once, without an index, and
`measure_large_index.py` hard-links the immutable files into every node. That replaced `snapshot_benchmark`, which had no network
and no protocol, and which would have missed both memory findings below.

## Restart

| 260 million identities | Commit 9fe7931 | With summaries and a stored filter |
|---|---|---|
| All 8 nodes killed, until a new final block (tmpfs) | 18.6 s (load 171) | 0.8, 1.0, 0.9 s (load 29 to 36); 1.7 s (load 70); 1.3, 0.9, 1.0 s (load 10 to 18) |
| One node with a cold page cache, until its ledger is restored (disk) | 35.6 s (load 101) | 1.3, 0.9, 1.0 s (load 88) |

A large run now has a summary with its fences, and the Bloom filter is stored after each synced merge. A start reads about 300 MB
instead of 25 GB. Two options were only reasoned about. Building the filter in the background makes every lookup read a page of
every run meanwhile, which is too slow with a cold cache. Storing it at each checkpoint writes 256 MiB every two minutes.

The price is that a start no longer finds damage in a large run. The first read of the page does, and stops the node once.

## Join

An empty validator under 3,000 trades/s, until blocks are final that need its vote. Each row includes the rows above, and is one
run unless it says otherwise.

| Version | Load | Download | Index | In total | Peak memory |
|---|---|---|---|---|---|
| Commit 9fe7931, on tmpfs and without trades, stopped after 60 s | 107 | 36% in 60 s | | | |
| 8 chains at a time, a catalog of the journal, threads for journal and index, 3 sorting threads | 104 to 126 | 89 s | 45 s | 135 s | 582 MiB |
| Sort 8-byte keys, in 1,024 partitions instead of 512 | 70 to 133 | 81 s | 39 s | 122 s | 611 MiB |
| Release streamed batches, and write the summary in parts | 128 to 229 | 111 s | 79 s | 192 s | 460 MiB |
| The same, built from 714ebcf | 115 to 124 | 49 s | 22 s | 72 s | 487 MiB |
| The same, built from 7386f9f, three runs | 4 to 8 | 36 to 49 s | 19 to 23 s | 71, 60, 66 s | 453 to 492 MiB |
| **Sync the run while it is written, three runs** | 9 to 42 | 35 to 43 s | 30 to 33 s | 69, 75, 67 s | 465 to 473 MiB |

The load dominates these times: in the first parallel run, the joiner's threads waited for a CPU longer than they ran. The changes
of that row were not measured separately. The joiner needs 105 to 160 s of CPU, of which the kernel's allocation of page cache was
over a third in a profile of the download. Serving took about 0.1 cores per peer.

- **Wrong guess: the sort's buffers cause the memory peak.** Halving the partitions changed nothing. Memory rose by 1.2 MB/s
  throughout the download, which was the pool of streamed batches: nothing leaves it while no block is executed, and its limit is
  192 MiB per producer. It is now cut to 4 MiB per producer after each verified chunk.
- **The joiner stalled the chain.** It synced the 12.5 GB run in the background just as it began to vote. While the quorum needed it,
  blocks were up to 3.4, 2.3 and 2.8 s apart. Syncing every 4 MiB makes the index 10 s slower, and the longest gap is 0.54 s.
- **Smaller entries were not tried.** The 48 bytes are what the state commits to, so only the index's copy could shrink, and the
  transfer would not.
- **Ingesting a peer's sorted runs was rejected by reasoning.** Each node sorts by its own secret salt, and the hash chains that
  verify the entries are in order of location.

## Scaling time for the soak

An entry expires 75 minutes after its gate closes at the earliest, so nothing expires in a run of 46 minutes.

| Option | Verdict |
|---|---|
| No scaling | 9 nodes need 225 GB, and expiry is not tested |
| A faster clock | It also shortens every timeout. Not tried |
| The retention as a genesis parameter | Quarter-hours are still too coarse: half of the run stays retained. Not tried |
| **A build with quarter-hours of 10 s** | One constant. Such a build refuses a genesis that is not for development |

The 46 minutes are then 2.8 days of deliveries, and about 18 million identities are retained.

## What the soak found

**Every node merged its whole index at the same block.** Expiry is deterministic, and the threshold was a fifth on every node. Each
then synced 860 MB at once. From minute 16, the segments without a fault had a p99 of 1.5 to 4.8 s instead of 0.7 s, and terms
ended right after those merges. On separate disks the same would happen at 12.5 GB.

Large files are now synced every 4 MiB, and each node draws its threshold. The two were measured together, by restarting the
validators and producers of the running soak on the fixed binary in minute 24.

| | Before | After |
|---|---|---|
| A validator's log syncs that took over 256 ms | 50 of 8,207 | 1 of 8,539 |
| p99 of the segments without a fault | 642 to 4,784 ms | 610 to 869 ms |

**Memory follows the largest block.** In minute 42 the chain stalled for 3.5 s, nine seconds after a killed validator had returned.
The cause was not found; the logs show only terms that ended. The backlog was then executed in large blocks, and every validator
peaked at 532 to 577 MiB. That misses 512 MiB. At 3,000 trades/s the same stall leaves a backlog 33 times smaller. Memory stayed
about 55 MiB higher afterwards. The memtables kept the capacity of the largest block and now release it, which was not measured.

**The feed cost up to 250 MiB.** A first run reached 490 MiB in 7 minutes, and page faults showed an agent's full results being
copied for its feed. It was stopped and started again on a build with the compact feed, which had been written meanwhile.

The full run had one more intervention. In minute 10 the shared disk was nearly full, so both leaders were restarted with their
data on tmpfs. That segment and the one with the new binary count as "without a fault" in the data.

A second run on commit 7386f9f (`--seed 7 --trade-count 90000000`, load 4 to 45) had no intervention. It settled 96 million trades
and met every target. A validator peaked at 378 MiB, and the p99 was 607 to 727 ms in every segment except the one that killed all
nodes. A third run, on `5128b34` with `--seed 2029`, settled 270 million with one binary and no intervention, and met
every target with a peak of 474 MiB. Eight of the 22 segments without a fault had a p99 between 0.9 and 1.6 s, most of them on a nearly idle machine. We did not find the cause.

## Rolling upgrade

`scripts/check-upgrade` has 13 nodes with 6 million identities, and restarts them 28 times under 3,000 trades/s.

| From, to and back | Result |
|---|---|
| 9fe7931, 714ebcf | Stopped at the first node. `/v1/status` had a new required field, so the new `status` command took every old node for unreachable |
| 9fe7931, 1927288 with that field optional | No missed slot in 361 blocks, p99 569 ms |
| 34b8964, a249d70 | No missed slot in 361 blocks, p99 572 ms |

Commit 61613e3 raised the protocol version, so no rolling upgrade leads from 9fe7931 past it. Stopping all nodes of 9fe7931 and
starting 06c644e on their data worked.

A checkpoint of an unknown version was refused only after the log had been opened and its torn tail repaired, and a journal file of
an unknown version was treated as missing. Checkpoints are now checked first, and the journal's error stops the start.

## Two hours with changes of the nodes and an upgrade

`scripts/soak` ran on two cores of an overloaded machine, on `edb5b93b` with the two corrections below and without link-time optimization. [Scaling](../../docs/reference/scaling.md#long-operation) has its results.
The data files and the plot are now of this run, with every third sample.

- The first attempt failed after 14 minutes. `devnet change --add` gave the new validator the default snapshot threshold, so it replayed the chain and was not ready within a minute. We first suspected the snapshots. It now takes the settings of the other nodes.
- By reading, a validator that was added after the upgrade would have run the earlier release. The soak now uses the active one.
- The one violation of P5 came after a kill of all nodes. `bench` saw gaps of 3.9 to 6.1 s around six of those kills, which include the time for which the nodes were down. The cause was not isolated.
- The report's peak of 1,142 MiB is false. The sampler keeps the process id of a removed validator, and other processes later got that id. The four permanent validators peaked at 221 MiB, and the data files omit the removed ones.
