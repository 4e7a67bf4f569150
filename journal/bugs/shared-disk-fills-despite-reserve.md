# Nodes on one file system filled it despite their reserves

**Found** by a tester (a model). Six nodes without archives shared 240 MiB at 3,000 trades/s. In 2 of 4 runs, validators exited with ENOSPC and the chain halted. With 40 MiB for each node, all kept running.

**Cause.** The [space that takes no trades](full-disks-halted-the-chain.md) was a fortieth of the node's own files and the available space, and at least 6 MiB. N nodes kept one such reserve between them, and used it N times as fast.

**Fix.** A node divides the used space of the file system by its own size, takes the result as the number of nodes, up to 16, and keeps the sum of their reserves. The thresholds of the member index and the backfill stay above that sum, so a node still frees what it can before trades stop.
A node with its own file system behaves as before. In two runs of the tester's case, every node kept running, with 24 and 29 MiB available.

| Rejected, by reasoning | Why |
|---|---|
| A fortieth of the file system's capacity | It is the same 6 MiB on 240 MiB. And a devnet on a disk of 500 GB with 7 GB free would refuse every trade |
| Count the nodes that have the same host address | They may have separate volumes, and containers with separate addresses may share one |

**Cost.** The files of other programs count as nodes too. Beside them, trades stop at up to 96 MiB available or at about 2.5% of the file system, whichever is more. Over 16 nodes on one file system keep less than the sum.

**Test.** `nodes_on_one_file_system_keep_the_sum_of_their_transaction_reserves`.
