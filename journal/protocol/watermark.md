# The watermark, and the commands of a restore

## The problem

A restore of the whole network was invisible. With four validators, a script copied every data directory and key directory, settled a trade, put the copies back and
sent the trade at another price. It settled again, `status` passed, and `verify` accepted both receipts. The epoch floor did not help: it recorded only the epoch, so it showed nothing within one epoch, and nothing at all if
it was restored too.

The procedure around it had grown by patches. Operators wrote `restored` or `abandon-epochs` into the floor file, started the nodes in an order that the manual gave, and picked another backup if a node warned of a
missing block. Three flags and two timestamps held the state of that file. Each patch let a node infer that a restore had happened. None let anyone state it.

## The design

The first row of the table was wrong: a rollback of 2 s lost a settled trade, and [each vote is now synced](../bugs/short-rollback-lost-a-settled-trade.md).

The floor became a watermark, as in the slashing protection of Web3Signer. It adds the validator's last durable vote and its own birth time. A validator is rolled back if the watermark is ahead of its safety record,
lost, or a copy. It then signs no status until it has recovered from others, so a rolled-back quorum stops, and only a restore certificate resumes it.

| Choice | Rejected | Reason |
|---|---|---|
| A write every 10 s, after the first vote of a run or an epoch, and at a stop | A write before each vote | It adds two syncs to every vote, and a failed key volume would stop voting. A backup is older than 10 s, or was made while the node was stopped, which the first vote exposes |
| The birth time shows a copy | The inode | On one file system `tar` reused the inode, while the birth time exposed both `tar` and `cp -a` |
| | A limit on the age of the last block, as in CometBFT's trusting period | The chain would not resume by itself after a long outage |
| The file stays unchanged until the recovered lock is durable | A flag in the file, set at the start | An operator who starts on the wrong data directory could not undo that by putting the right one back |
| | A write once the statuses have arrived | A crash before the lock is stored leaves an old record with a fresh watermark |
| The node never deletes a watermark at an earlier path | Following `epoch_floor_file` to its previous value | That code had three defects, the last a deletion before the new file was synced. A lost watermark is now an ordinary rollback, so `mv` is the whole procedure |

At first a failed write withheld the keys only if the file lacked the epoch, as it had for the floor. A tester (a model) made the key directories read-only in epoch 0: no watermark was ever created, `status` passed, and a rollback settled
a trade twice. A validator now votes only with a watermark that it has written, and a later failure fails `status`.

A marker in the data directory says which kind of file the node has written. Without one, as in releases `a79798b` and `53f6384`, the node creates its watermark. With the marker of `d178784` it adopts the floor once. A floor beside
the new marker is a restored file.

### What ends a rollback

The first guess was that an installed certificate ends it. That forks: restore the same backup a second time, and the certificate in the trust file, which no backup touches, starts its epoch again from the same block. So
only signing ends a rollback. `restore sign` writes a fresh watermark that states that the validator has not voted in the new epoch, and a second rollback shows against that like any other.

Signing the old plan again would then do the same damage. So a report has a nonce, which lives in the data directory until the node starts, and a validator signs only a plan with its current report. A repeated `sign` returns the same
signature and leaves the watermark alone, because a copy of the signed files would otherwise pass for the original. The watermark is written before the safety record: a crash in between leaves a rolled-back validator, which can sign again.

### Who the operators are

A validator with an old backup knows an old set of operators, whose keys may be gone. The plan therefore carries the directory of the newest kept state with its proof, and the validator uses the later of that and its own. The
author of a plan can leave the directory out, but cannot make a validator forget a replacement that it has seen.

### Reports change nothing that matters

`restore report` loads the ledger as a start does, which shows that the state can be rebuilt, but it sets no block aside. A node whose blocks an installed certificate abandons reports its own epochs. The plan then lists those blocks, or keeps them if no
report has anything later.

## A quorum of disk images has no fix

Take two runs. In the first, a quorum Q loses power at time t and starts at u, while all other nodes stay down. P5 requires Q to finalize blocks unattended. In the second, the disks of Q are imaged at t, the chain goes on, and at u Q
starts from the images while it hears from no node that ran after t. An image preserves every block of the file system, so it preserves birth times too. The files, the clocks and the messages of Q are the same in both runs, and
a node's behaviour depends on nothing else. So Q finalizes blocks in the second run as well, and those conflict with the blocks after t.

Every remedy is therefore a record outside the image, or a person's consent to each start. Two such records exist. A member's trust file refuses the fork at that member, and a watermark on another volume protects the validator itself.

The same argument covers a backup of data and keys by an earlier release, which equals an upgrade. A node that was not rolled back [halts both branches](../bugs/fork-stopped-the-intact-nodes.md) when it returns.

## Cost

A validator syncs one small file before each vote, in parallel with its log. Moving over f + 1 validators to new disks at once now needs a certificate, and so does the only validator of a chain after the loss of its disk.

Tests: `watermark::` in the tests of `hinterland-node`, `restore::` and `epochs::recovery::` in the end-to-end tests, and the scenario `all-restored-by-certificate`.
