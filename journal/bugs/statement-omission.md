# One node could omit trades from a verified statement

**Found** by reading, by a model. The new test then showed it: an archive that returned no trades gave a net cash of 0 in place of 60, with exit
status 0.

**Cause.** Each trade has a proof, and the sums are checked against the positions. Trades whose energy cancels, and all trades of a day that is 7 days
old, escape both.

**Fix.** f + 1 validators confirm the number of trades through `format=count`, or all of at least two archives if the validators cannot tell. Without
that, the statement is built from the member's feed, which proves completeness.

**What failed or was rejected.** Downloading the statement from f + 1 validators would transfer it 34 times. In the first fix auditors could not read
a feed, and a reviewing tester (a model) showed that they got no statement while one archive was down.

**Cost.** f + 1 more nodes scan their member index after the download. The feed takes up to nine days of blocks. The command needs upgraded nodes.

**Open.** Archives that all lie alike about a pruned day stay undetected. The proven balance cannot show that, because it has no share per
delivery day. Reading the feed whenever the validators cannot confirm the count closed it, and was undone. Validators keep one day of a
window of nine, so nearly every statement took that path, at about 2 h with 3,000 trades/s ([extrapolated](../clients/read-paths.md)).

**Test.** `statement_has_the_trades_that_its_first_source_omits` fails without the fix.

**Superseded** by [day heads](../clients/complete-statements.md), which also close the open case.
