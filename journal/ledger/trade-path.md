# The cost of a trade

## Problem

Every node decodes, checks, executes, commits and indexes every trade. With 110 nodes on 16 cores, 250,000 agent trades/s
leave about 1 µs per trade per node, and 100,000 two-sided trades/s about 2.5 µs. The cluster collapsed at 100,000 and at
30,000. Its profile showed that decoding cost more than execution, and that confirmations pending across blocks cost most.

## Measurement

`cargo run --release -p hinterland-ledger --example replay [FILTER] [VALIDATOR_COUNT]` on an AMD EPYC with 32 vCPUs, without
LTO or huge pages, with one codegen unit and the index on tmpfs. Figures are µs of CPU time per trade, and include the threads
of the index but not the network or the writes of the log. `Delayed` is two-sided, with half of the sellers one or two blocks
late. **Compilers shared the machine (load average 100 to 185)**, so the variants ran at the same time, three times. One binary
varied by up to 60% with one validator, and by up to 20% with 8 or more.

Each row adds one change. One validator, the median of the totals and in parentheses the worst:

| Change | Agent, 1,500 | Agent, 100,000 | Two-sided, 100,000 | Delayed, 100,000 |
|---|---|---|---|---|
| Before | 2.97 (3.17) | 2.16 (2.64) | 4.10 (4.84) | 7.43 (9.03) |
| 1. Pending trie in order of arrival; batched index lookups | 2.42 (2.84) | 2.09 (2.38) | 3.97 (5.07) | 6.28 (7.07) |
| 2. Packed batches; digests on arrival with SIMD; lazy result tree | 1.96 (2.01) | 1.07 (1.52) | 3.14 (3.63) | 3.73 (4.87) |
| 3. Positions by delivery, 32 per leaf, as varints | 1.83 (1.91) | 1.27 (1.27) | 2.54 (2.76) | 3.81 (4.58) |
| 4. Pending records in the index, with bitmaps | 1.92 (1.98) | 1.18 (1.22) | 2.54 (3.22) | 2.62 (3.21) |
| 5. Requests built in place; varints without branches | 1.39 (2.09) | 1.05 (1.39) | 2.36 (3.16) | 3.05 (3.11) |
| 6. Prefetch of the block's own tables | 1.67 (1.80) | 1.10 (1.19) | 1.59 (1.88) | 2.35 (2.36) |

Change 7, the list of recent position changes, ran with 8 validators on agent blocks of 1,500. Replay fell from 1.43, 1.61
and 1.58 to 0.91, 1.06 and 1.02, and the total from 2.30, 2.60 and 2.59 to 1.68, 1.92 and 1.87. The parts of changes 1, 2
and 5 were not measured separately.

Before and after all seven, as the range of three runs, with 16 validators for 1,500 trades and 8 for 100,000:

| Scenario | Replay before | Replay after | Total before | Total after | Bytes per trade |
|---|---|---|---|---|---|
| Agent, 1,500 | 2.4–2.7 | 0.9–1.1 | 3.5–4.0 | 1.6–1.9 | 92 → 51 |
| Two-sided, 1,500 | 3.4–3.7 | 1.7–1.8 | 6.9–7.4 | 5.2–5.4 | 191 → 121 |
| Delayed, 1,500 | 5.2–5.4 | 2.3–2.4 | 9.0–9.4 | 6.1–6.2 | 191 → 121 |
| Agent, 100,000 | 1.5 | 0.5–0.6 | 2.3–2.5 | 1.1–1.2 | 92 → 50 |
| Two-sided, 100,000 | 3.4–3.7 | 1.4–1.6 | 5.0–5.2 | 2.4–2.6 | 184 → 102 |
| Delayed, 100,000 | 7.3–8.1 | 2.0–2.1 | 9.1–10.1 | 3.0–3.2 | 191 → 106 |

## What was learned

- **Pending confirmations.** The guess was that rewriting random paths of the trie dominated. Ordering it by arrival gained
  little, because each lookup still descended the trie and searched a leaf (17% of the profile). The gain came when the
  uncommitted index held the records itself.
- **Hashing.** A trade's digest covers its identity's digest, and its result leaf covers the trade's digest. With short names,
  the trade digest, the leaf and an inner node are then one BLAKE3 block each, computed 16 at a time. Two confirmations match
  by their 256-bit digests. The cost is a pinned version of `blake3`, whose `hash_many` is not a stable interface.
- **Positions.** Change 3 gained less than 10%. It cut SHA-256 from 12% of the profile to 5%, but cache misses on more nodes
  took its place. Only touching fewer leaves helped. The cost is a proof of positions with up to 255 changes.
- **Prefetch** gains nothing for agent traffic. Change 5 is within the noise, although a stalled copy of the request took half
  of the samples in the execution loop before it.
- `MIMALLOC_ALLOW_THP=1` showed no gain at 100,000 trades (agent 1.2–1.6, two-sided 2.4–2.6). Whether the kernel granted
  huge pages was not checked.

These options were only reasoned about:

| Option | Why not |
|---|---|
| Commit to each block's pending confirmations with a bitmap | One live confirmation retains its whole group, in memory and in snapshots. The third round solved that |
| Directory indexes instead of a batch's own names | A signature would mean nothing without a directory, to save one lookup per name |

## After the first round

Before network and log, large blocks just meet the budget if two-sided, and exceed it by about 20% if delayed or signed by an
agent. A block
of 1,500 agent trades replays in 1.3 to 1.6 ms on the busy machine; the aim was 1 ms. In small two-sided blocks, verification on
arrival is the largest stage (2.5 µs per trade), mostly for about 100 signatures. No other function exceeds 6% of the profile
of small blocks.

## Second round: the profile of a real node

A validator cost 1.9 µs per agent trade, and a block of 250,000 trades took about 160 ms to build and again to replay. `perf`
on the validators of a devnet showed a flat profile: the largest function had 4.5% of the samples, and the kernel 25%. Hash
tables keyed by identity were the largest group, with about a fifth of the samples of two-sided traffic.

All figures are ns per trade on the same machine, with thin LTO and tmpfs, **at a load average of 25 to 235 from other work**.
Variants ran at the same time, three times. A node's CPU time is `utime` plus `stime` without the API thread, on
`devnet up --validators 6 --producers 2 --leaders 1` under `bench --duration-s 12`. The sum over `/proc/PID/task` is wrong
once threads exit, and at first showed a gain that did not exist.

### Each change

The total CPU time of `replay Agent/100000 2` and `replay TwoSided/100000 2`. Each row adds one change. Compare the values
at one position of the lists, which ran together.

| Change | Agent | Two-sided |
|---|---|---|
| Before | 1,254, 1,199, 1,103 | 1,963, 1,955, 2,351 |
| 1. Names of constant length; hashed messages written in place | 1,214, 1,162, 1,010 | 2,143, 1,912, 2,203 |
| 2. No probe of an empty memtable | 1,212, 1,124, 1,073 | 2,116, 1,921, 2,194 |
| 3. One lookup per identity and block, then arrays by its number | 1,038, 875, 985 | 1,587, 1,881, 1,978 |
| 4. Threads for large blocks | 1,035, 1,045, 1,004 | 1,787, 1,766, 2,138 |
| 5. Messages grouped by length without a branch | 1,051, 1,020, 996 | 1,731, 1,751, 2,338 |
| 6. The digest inside a pending confirmation; no stalled copy of an outcome | 1,057, 932, 981 | 1,657, 1,698, 2,169 |
| 7. Entries of 48 bytes; sparse lookup results; lazy memtable table and leaf lists | 1,054, 938, 905 | 1,528, 1,594, 2,003 |
| 8. No second check of a verified batch's trades | 1,031, 888, 935 | 1,422, 1,520, 1,939 |

- Change 1 shows in its own stages: decoding and verifying an agent trade fell from 243, 241 and 233 to 190, 220 and 194.
- Change 2 gains nothing here, because the benchmark does not wait for the flush. In a node the memtable's probe fell from 2.9%
  of the samples to 0.5%.
- Change 5 is within the noise. It stayed because its code is no longer than what it replaced.
- Change 8 gained 3 to 96 ns in six of six pairs with 250,000 two-sided trades, and nothing for an agent.
- The parts of changes 6 and 7 were not measured separately.

### Threads: wall time against CPU time

A second thread looks up the identities of each batch ahead of execution. Then the result tree, the accumulators and the
accounts are computed on three threads. The wall time of one replay of 250,000 trades, in ms:

| | Before | After change 3 | After change 4 | After change 8 |
|---|---|---|---|---|
| Agent | 138, 150, 167 | 109, 124, 132 | 78, 71, 79 | 66, 60, 57 |
| Two-sided | 323, 340, 341 | 278, 204, 256 | 170, 185, 176 | 103, 116, 123 |

Of an agent block, execution takes about 35 ms and the roots 19 ms, which the result tree determines. Threads are not free. On
five validators, at 150,000 agent and at 80,000 two-sided trades/s:

| | Agent, CPU | Agent, build (ms) | Two-sided, CPU | Two-sided, build (ms) |
|---|---|---|---|---|
| One thread | 1,267, 1,328, 1,311 | 31, 28, 31 | 2,148, 2,142, 2,212 | 29, 28, 42 |
| Scoped threads | 1,302, 1,380, 1,350 | 21, 18, 18 | 2,270, 2,251, 2,308 | 18, 16, 26 |
| A `rayon` pool (not kept) | 1,283, 1,363, 1,365 | 15, 15, 15 | 2,287, 2,229, 2,278 | 16, 16, 28 |

The guess was that starting threads caused the extra CPU time, but a pool costs the same. The threshold was 16,384 confirmations
(`1927288`) and is now 131,072, because a machine with many nodes is bound by CPU time and smaller blocks gain under 25 ms.

### What did not work

| Option | Result |
|---|---|
| Sum position changes per hour, without a branch | About 130 instructions per change. The function rose from under 1.9% of the samples to 2.5% |
| Sum an account's changes in a hash table during execution | 879, 895, 882 against 869, 920, 890. The table's misses replaced those of the lists |
| Decode varints without a branch | Measured with the previous row. Decoding took 72, 73, 80 against 76, 73, 76 |
| `MIMALLOC_PURGE_DELAY=-1` | Half the page faults, but 1,320, 1,322, 1,419 against 1,359, 1,350, 1,451, for a quarter more memory |
| `MIMALLOC_ALLOW_THP=1` | 1,444, 1,321, 1,446 in the same runs, for a third more memory |

The log was left alone. It stores each batch once and one byte per outcome, and its thread takes 5% of a node's time. Publishing a
block that nobody reads builds no proof, and does not appear in the profile.

### Where it stands

Real validators, before and after. The later binary also has unrelated changes to consensus.

| Load | Before | After | Peak memory (MiB) |
|---|---|---|---|
| 250,000 agent trades/s | 1,610, 1,572, 1,621 | 1,228, 1,243, 1,228 | 269–278 → 221–227 |
| 100,000 two-sided trades/s | 2,655, 2,653, 2,611 | 2,065, 2,076, 2,036 | 152–154 → 143–149 |

With 110 nodes and 130,000 agent trades/s, alternating, a validator took 1,703 and 1,699 before and 1,252 and 1,560 after. Other
work used a quarter to three quarters of the cores, so those runs say nothing about the rate that the chain sustains.

The final profile of a validator, in percent of the samples:

| Thread | Agent: user, kernel | Two-sided: user, kernel |
|---|---|---|
| Bulk lane: receive, decode, hash, verify | 19, 7 | 28, 8 |
| Executor | 29, 2 | 27, 3 |
| Index: flush and merge | 11, 11 | 6, 6 |
| Journal | 5, 3 | 3, 2 |
| Log | 1, 4 | 2, 5 |
| Protocol | 5, 2 | 7, 2 |

No function has more than 4.5%. Of an agent trade's 1.23 µs, the kernel takes 0.36, hash functions 0.11 and signatures 0.05. With
these formats the floor is therefore about 0.5 µs, and 0.8 µs for a two-sided trade. The rest is mostly cache misses.

110 nodes on 32 vCPU have 1.16 µs per trade at 250,000 trades/s and 2.9 µs at 100,000, before the load generator and the
producers' sending. Two-sided traffic now fits in that budget, and agent traffic does not. The next step would be a change of
format: the journal and the index each write 48 bytes per trade, merges write them again, and together they take 30%.

## Third round: pending confirmations under a backlog

Under a backlog nearly every trade is pending for a few blocks. Each such confirmation had an allocation, a copy of its trade, a share
of a hashed bucket that every match rewrote, and a record that the index merged in most blocks.

1. **Groups.** The state now keeps the batch itself, which the block has already allocated and hashed, with a bitmap. A group is copied
   once less than a quarter of it is pending, which answers the objection of the first round. The index does not merge a level for three blocks.
2. **Lookups.** A lookup first collects the matching tags and then compares identities, and an identity that is pending is not
   looked up among the final results.
3. **A filter per level.** More levels made their probes the largest function of a validator in an overload, with 9% of the samples.

The total CPU time of `replay Delayed/100000 2` in ns per trade, with thin LTO, at a load average of about 90. The variants ran at the same time.

| Change | Delayed |
|---|---|
| Before | 2,638, 2,434, 2,797 |
| 1. Groups | 2,237, 2,223, 2,419 |
| 2. Lookups | 2,428, 2,298, 2,593 |
| 3. Filter | 2,357, 2,201, 2,307 |

This benchmark has at most two levels, and shows no gain from changes 2 and 3. They were kept for a real backlog, which has more. In
profiles of two different devnets the probes took 9% of a validator's samples before the filter and about 6% after it, so that gain is
not established either. [Overload](../data-path/counterparty-pacing.md#keeping-counterparties-at-the-same-pace) has the figures of real nodes.

### What did not work

A profile by source line of two-sided replay had no line above 3.7%. These changes aimed at the largest cache misses. All variants shared one
core, so that they met the same conditions: `taskset -c N replay SCENARIO/100000 1`, total ns per trade.

| Variant | Agent | Two-sided | Delayed |
|---|---|---|---|
| Before this round | 1,058, 1,180, 1,590 | 1,977, 1,520, 1,674 | 2,333, 1,603, 3,004 |
| After change 3 | 1,060, 1,288, 1,477 | 1,970, 1,537, 1,719 | 2,112, 1,559, 2,703 |
| Also a prefetch of interned identities, new confirmations aligned to cache lines, and narrower indexes | 1,066, 1,312, 1,554 | 1,920, 1,558, 1,740 | 2,154, 1,555, 2,765 |
| That with one codegen unit | 1,064, 1,359, 1,527 | 1,983, 1,573, 1,759 | 2,172, 1,624, 2,762 |
| The third row, with the filter's results collected in words | 1,094, 1,266, 1,552 | 1,940, 1,533, 1,737 | 2,144, 1,603, 2,757 |

A filter without any branch was also tried on 110 overloaded processes. Its loop took 4.7% of the machine's samples against 3.2%, in one
run each, so mispredicted branches are not its cost. None of these changes was kept, so a trade that is never pending costs what it did after the second round. The index and the journal took 12% of a
validator's samples with two-sided traffic, so even a format that halved them would not give the 20% that 100,000 two-sided trades/s need on one machine.
