# One archive could deny a settled trade

It was found by reading, by a model, and a tester (a model) reproduced it. One archive lied and the other was paused, and
`trade` reported an old trade as unknown.

**Cause.** Any answer of one archive ended the lookup, and archives have no bound on faults.

**Fix.** Unknown needs the answer of every archive. The first fix still accepted any receipt from one archive, which could then
present an earlier trade of a reused id while the others were down. One archive now suffices only for a result that is retained, or
that has the terms of a resubmission.

**Cost.** While an archive is down, the lookup of an unknown trade or of one that is over 1 h past its gate fails.

**Tests.** `trade_is_not_unknown_on_the_word_of_one_of_two_archives` and `old_result_is_not_the_latest_on_the_word_of_one_of_two_archives`.
