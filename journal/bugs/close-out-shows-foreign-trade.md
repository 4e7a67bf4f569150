# The member that signed a close-out got the house's trade in its feed

Found by a tester (a model). One close-out had a trade for `alpha-power` and one for a house account. The member's feed and the view `trades` of its gateway had both, with the member as their `submitter`.

**Cause.** The `submitter` of a booked trade was the transaction's first signer by name. The confirming member signs too, and a result goes to its submitter.

**Fix.** From rules version 5 the submitter is the first operator by name. Stored blocks keep their results, because `results_root` commits to them.

**Options.** `close-out` could have refused a file that mixes a member with house accounts. That needs no rules version, but forbids a valid close-out, and any other tool could still propose one.

**Cost.** None.

**Test.** `confirming_member_is_not_the_submitter_of_a_close_out_from_version_5` shows both versions.
