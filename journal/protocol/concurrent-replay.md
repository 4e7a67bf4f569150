# Replaying blocks concurrently

The executor had one thread, so one replay of 6 s delayed the fallback block and broke P5. Three rules worked around it: a slow replay deferred the stall timeout,
no uncertified block started after 1.1 s, and a withheld QC extended the attempt by 800 ms. The test of slow replay failed at 10,000 ms per 1,500 trades, and was eased to 1,500.

| Option | Outcome |
|---|---|
| Cancel a replay when a fallback block is due | Not built. It needs checks inside the ledger, and two certified siblings would still replay in turn |
| A second ledger for empty blocks | Not built, for the same siblings |
| A thread per task | Not built. Each block would start with a cold heap |
| A fork of the ledger per task with batches, on the first idle worker | Chosen |

States are immutable and shared, so a fork copies a few pointers. Finalization and empty blocks stay on the executor thread, in order. Only the trade index is mutable:
a fork whose parent has been superseded may have read later entries, so its result is dropped.

Certified blocks start at once. Uncertified ones start one at a time, and empty ones have a queue of their own. The three rules are gone, and the test passes at 10,000 ms
with no term change and no gap of 1.5 s. With serial replay of certified blocks, the scripted attacks exceed 4.1 s.

The simulator gives each task a core. On one core, two replays share it, and the 400 ms must hold for both together. An abandoned replay runs to its end, and
delays the next regular block.
