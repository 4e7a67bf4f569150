# Python's withdrawal signed the unwanted terms again

A tester (a model) let `submit` time out in a stall, and later withdrew or corrected the trade with the same client. The call settled the earlier terms.

To order the two calls, the client ran the earlier submission to its end, which signed its expired batch again.

The correction now marks those trades as superseded. They are never signed or sent again, and the client only reads the feed until a batch that is already signed has executed or expired. The batch's other trades are packed anew. The earlier submission reports `superseded`: `unknown` would tell the caller to submit the terms again, and `conflict` would claim a final result. A plain confirmation still completes the earlier call.

The first fix also superseded the unchanged trades of a list that was sent again with `replace=True`, which a tester (a model) found.

Cost: a correction can now wait 30 s for an expiry. Two tests had used an unsent submission as their earlier one, and now use a sent one.

Tests: `test_correction_does_not_execute_the_earlier_terms` and `test_only_a_correction_supersedes_an_unsent_trade`.
