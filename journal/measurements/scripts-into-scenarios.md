# Moving the measurement scripts into `hinterland-scenarios`

Nine scripts in Python and Bash each started a devnet, started `bench`, signalled nodes and read `/proc` in their own way. No test or compiler checked them, and the manual's usage line for `measure_reads.py` no longer matched its arguments.
Earlier journal entries name these scripts. This table has today's commands.

| Script | Replacement | Difference |
|---|---|---|
| `measure_regions.py` | `measure --network ordinary --bench-executable CLIENT` | The emulator replaces the relays. It needs root, and has real congestion windows |
| `measure_cpu.py` | `measure --network loopback --threads` | It needs root, and uses TLS. It starts no `perf`, and does not split the stored bytes by file type or count the received chunks |
| `measure_bursts.py` | `benchmark burst-*`, and `measure-devnet resubmission` | `burst-two-sided` is new. The case `one-sided` is gone, since the manual has no figure of it |
| `measure-clearing` | `measure-devnet clearing` | A failed check of `bench` now fails the run, except after a cycle |
| `measure-gateway` | `measure-devnet gateway` | It refuses a database that has tables, because it drops the gateway's afterwards |
| `measure_failover.py` | `measure-devnet failover` | It times `hinterland trade` instead of a new Python client. Both use the Rust client |
| `measure_reads.py` | `measure-devnet reads` | It creates its own chain, and reads the statements of the next UTC day |
| `measure_large_index.py` | `measure-devnet large-index` | |
| `measure_archive.py` | `measure-devnet archive` | It starts no SeaweedFS server. `--object-store` names a running one |

## Options

Making every case a named benchmark would have added events and limits to `measure` that one case each uses, and would have required root for all. The cases are therefore short programs on one shared `Cluster`, which wraps the devnet crate.

The review expected this to remove lines. It did not: the scripts had about 1,070, and the cases in Rust have about 1,310. The gain is that each piece of logic exists once, and that a change to a report or a configuration breaks the build instead of the next measurement.

## What ran

Every case ran once at a small size on two shared cores, only to show that it works. None of the manual's figures was measured again, and `archive --object-store` did not run.
A join with 3 million trades does not end, as the manual says, because that chain is shorter than `snapshot_threshold_blocks`. With that threshold at 100, the join took 6.8 s.
