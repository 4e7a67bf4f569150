# The latest trade of a reused identity

A lookup returned data that verified and was wrong. Nothing here was timed: the choices follow from the counterexamples.

An identity is free 1 h after its gate closes, so two valid receipts can have one identity. The older one had two sources.

**A faulty node** can send it, and both clients accepted the first receipt that verified.

| Option | Result |
|---|---|
| Ask f + 1 validators for every lookup | At least 34 requests with 100 validators, for the common lookup of a recent trade |
| Accept one receipt only while its result is retained (chosen) | One request for that lookup. Any other needs f + 1 equal answers, and then the archives |

The test for retention needs the time. It uses the expiry of the client's own token, because honest nodes refuse the tokens of a client
whose clock is further behind than that.

Rust counted `pending` and `unknown_trade` together, so one false `pending` could end the search. It now counts equal answers only. With
every archive down, a lookup used to return `unknown` for a settled trade. It now fails, which also affects a trade that never existed.

**An honest validator** could send it too. A merge of the newer runs of the trade index drops the later entry once it has expired, while
the oldest run keeps the earlier one. The first guess was that a flush drops entries, and a test built on it never saw the fault.

| Option | Result |
|---|---|
| Drop expired entries only in merges of all runs | Incomplete: a restart refills the memtable from the journal, which has dropped them too |
| Never report an expired entry | Correct, but a quiet network without an archive loses lookups that were right |
| Report none once the index has a run, except on an archive (chosen) | Correct, and a small network keeps those lookups |
