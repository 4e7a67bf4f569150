# The only archive could turn a settled trade into `outside_window`

A tester (a model) found it, with an archive that answered `unknown_trade` to a late resubmission.

**Cause.** Both libraries accepted the absence of an old result from all archives, also where that was one node.

**Fix.** For a resubmission and in a search, an absence needs at least two archives, as it does for a statement. With one, no validator prunes, so f + 1 of them search their blocks.

**Cost.** With one archive, a late trade that has no result takes a search, as it does without archives. At 128 kbit/s, Python then resolved none of 500 such rows in 7 of 8 runs of a
reviewing tester (a model), where it had needed 167 s. The rows stay `unknown`. By reading, its concurrent uploads time out together. Asking one node at a time in every second
attempt gave no result within 240 s either, and was undone. `test_search_whose_uploads_time_out_asks_one_node_at_a_time` is an expected failure that checks only the concurrency.

**What stays open.** Archives that all lie can still deny an old trade: the only one to `find_trade`, and two or more also to a resubmission. A lookup knows no delivery, so
the validators would search the whole chain for each unknown trade. That [fails on a long chain](old-result-reported-as-refusal.md), where it would also fail the first `withdraw` of a mistyped
id. With two archives they have pruned those blocks, and an absence has no proof. `test_lookup_finds_a_result_that_all_archives_deny` is an expected failure.

**Tests.** `the_only_archive_cannot_deny_the_result_of_a_late_resubmission`, in both libraries, and `test_search_of_the_only_archive_confirms_no_absence` fail without the fix.
