# A counterparty could keep `withdraw` from sending anything

A tester (a model) found it. The counterparty kept replacing 200,000 confirmations that named the member. `withdraw` timed
out, and the trade settled.

**Cause.** The command listed all open items to learn the terms of one trade. A replaced confirmation moves to the end of
that list.

**Fix.** It looks up each identity on f + 1 validators. Ending a list at the height of its first page was rejected, because a
confirmation that is replaced meanwhile would then look closed.

**Cost.** f + 1 lookups per trade. `open-items` itself still fails, after a bounded number of pages, while replacements
outpace the reader.

**Open.** Two further designs were rejected without being built. Pages in the order of identities would end, but f + 1 lists still disagree on terms
that change in every block. Lists of one fixed height agree, but every validator would have to keep that height's pending confirmations for as long
as any member reads, which the same counterparty could use to multiply its memory.

**Test.** `withdraw_needs_no_list_of_the_open_items`; `the_list_ends_while_a_counterparty_keeps_replacing` is expected to
fail.
