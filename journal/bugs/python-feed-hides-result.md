# One lying node hid a settled trade from Python's proven feed

A tester (a model) replaced a settled leaf with a counterparty's withdrawal from the same block, and the feed accepted the block as complete.

The client, and the rule in the API's specification, accepted any final result of which the participant is a party. A withdrawal counts only for its submitter, so each foreign one was a spare leaf. Only `settled`, `credit_rejected` and `expired` are accepted now, at no cost.

Test: `test_withdrawal_of_the_other_party_cannot_replace_a_result_in_the_feed`.
