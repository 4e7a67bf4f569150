# The trust file, and cursors after a restore

## Problem

With four validators, a restore of all files let one trade settle at two prices. `status` passed, and `verify` accepted both receipts. A client kept
no state between runs, so nothing outside the restored disks remembered the lost blocks. A feed that was resumed by height skipped the new branch's events
once the chain had regrown.

## What has no fix

**An offline verifier without the trust file accepts an abandoned receipt.** Take two histories that are equal until a receipt is issued. In the first, nothing else
happens. In the second, the network is restored below the receipt's block. The verifier's inputs, the genesis file and the receipt, are the same bytes in both, because both
were written before the histories differ. Its verdict is a function of those inputs, and must be `valid` in the first. So it is `valid` in the second.
An expiry would make the clock a third input, but would also void every honest receipt. The only remedy is an input that was written after the restore: the
certificate. `verify` therefore takes it from the trust file, and from any later receipt in the same run, in either order.

The same argument covers a member that has verified no block after a quorum's disk images were taken: what it sees is what it would see after a power loss.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How a client finds its file | The function that reads the genesis file attaches the path to the `Chain` | A field of `ClientOptions`: its default cannot know a devnet's directory, and every chain that a test builds in memory would write to the home directory under one chain id |
| When it writes | One thread per file and process, at most once a second, and at the last drop | On each block: an `fsync` under a lock on the path of a receipt, 4,000 times a second with 2,000 clients |
| When the trusted block advances | Along a parent id, across a run of slots without a gap, or after nodes have shown the old block | To any higher verified block: a fork that has regrown would erase the only evidence against it |
| Who is asked for the old block | Up to three nodes that have the new height, and the archives if those have pruned it | One node: it may be the one that was not rolled back. f + 1 nodes: 34 more requests per command with 100 validators |
| A certificate of an ended epoch | Stops a client once f + 1 of its validators serve it | At once: one faulty node with retired keys could stop every client |
| Certificates that an import replaces | A copy of the previous file | A second list in the file, which no check would read |
| An abandoned receipt whose name a new one needs | Copied to `*.abandoned` | Overwritten: it is the member's only proof of the lost trade. Left in place: `verify DIRECTORY` would fail for ever |
| A certificate in an export | Appended to the record of the first block after it | A new format version: every export would have to be rewritten. Only in the trust file: the genesis file would no longer suffice |

Most forks need no request. Each height has a later slot than the one below, and a restart skips slots. A fork's block at or below the trusted height therefore has
too late a slot. Only a fork that has passed that height needs the old block. The rule "no skipped slot, so the same branch" is used only after a process has linked once,
because two copies that start together can skip equally many.

The first version had two holes. A client sent its batch after the feed's first block, which on a fork was still a common one, so it now waits for the trusted height.
After a restore to height 0, the trusted block never advanced, because no node serves genesis. A tester then settled a trade twice across the next restore.

## Cursors

The first plan kept `HEIGHT:BLOCK_ID`, and looked the block up. That fails in three ways. A node cannot tell an abandoned cursor above its height from a
current one that it lags behind. It cannot look up a pruned block. After two restores it cannot tell which one abandoned the block, so the only safe height to return to is that
of the oldest. A cursor now ends with the epoch of the restore before its block, and the certificates alone decide. Cursors of a chain that was never restored are unchanged.

The height to return to was first the start block's. That is wrong: the start block may be only certified in the backups, and a sibling may have become final afterwards.
The height is therefore the certificate's `common_height`. Above it, only a cursor with an id that the certificate names is accepted.

The error then named that height as a cursor to continue from, which was wrong too. If no report shows the other branch of a fork, the certificate cannot know where it began.
A tester followed the advice, kept a void trade and missed a settled one. The member knows more than the certificate, so the error now asks for its latest stored cursor at or below the height, whose block id is checked.

## A write that outlasts its devnet

A Python client that is not closed writes in the background just after a call, and twice a test's deletion of its devnet failed for that reason. With `fsync` delayed by 0.8 s,
`trust.json.tmp` still existed after `devnet down`. That command now waits up to 2 s for the file's lock, and warns if it is still held. Waiting at the end of each call would
put two `fsync`s on the path of every receipt, and closing the clients in our tests would not help users' scripts. A second write that is queued behind a slow one can still follow the command.
