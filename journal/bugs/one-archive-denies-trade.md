# One archive could deny a settled trade

It was found by reading, by a model, and a tester (a model) reproduced it. One archive lied and the other was paused, and
`trade` reported an old trade as unknown.

**Cause.** Any answer of one archive ended the lookup, and archives have no bound on faults.

**Fix.** Unknown needs the answer of every archive. The first fix still accepted any receipt from one archive, which could then
present an earlier trade of a reused id while the others were down. One archive now suffices only for a result that is retained, or
that has the terms of a resubmission.

A tester (a model) showed what that cost: a late rerun of `withdraw` printed `unknown` while one archive was down. The Rust client now also
accepts an old receipt once the blocks after its retention have no later result. f + 1 validators [search](old-result-reported-as-refusal.md) those
that they hold, and a party reads the pruned ones from its proven feed.

**Cost.** While an archive is down, the lookup of an unknown trade fails, and in Python so does that of one over 1 h past its gate. The feed takes
1.2 kB per pruned block. It lacks the other party's withdrawal, which the one archive that answers can therefore hide.

**Tests.** `trade_is_not_unknown_on_the_word_of_one_of_two_archives`, `old_result_is_not_the_latest_on_the_word_of_one_of_two_archives`
and `late_rerun_of_withdraw_needs_only_one_archive_of_a_pruned_chain`.
