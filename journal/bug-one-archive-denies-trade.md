# One archive could deny a settled trade

It was found by reading, by a model, and a tester (a model) reproduced it. One archive lied and the other was paused, and
`trade` reported an old trade as unknown.

**Cause.** Any answer of one archive ended the lookup, and archives have no bound on faults.

**Fix.** Unknown needs the answer of every archive.

**Cost.** While an archive is down, the lookup of an unknown trade fails. A receipt is still accepted from one archive, so
while the others are down it can present an earlier trade of a reused id.

**Test.** `trade_is_not_unknown_on_the_word_of_one_of_two_archives`.
