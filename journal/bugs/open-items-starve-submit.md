# On a slow link, `submit` printed `unknown` for a settled file

A tester (a model) found it, with 46 validators at 256 kbit/s. A member with 3,000 open items ran a settled file of 3,000 rows again.

**Cause.** To explain mismatches, the command polled the open items from its second second on. Each poll downloads f + 1 lists at once, which left
the feed and the original results too little of the link.

**Fix.** Polls start once every row has an answer. Each ends after 15 s, and is followed by a pause of three times its duration.

**Cost.** A list that takes longer explains no mismatch, and shows no match that a node has hidden from the quota retries.

**Test.** `submit_reads_no_open_items_while_it_waits_for_original_results`.
