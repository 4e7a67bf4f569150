# After a key rotation, the gateway confirmed replaced terms again

A tester (a model) found it. `submit --replace` corrected a trade of the gateway, the key was rotated, and the restarted gateway confirmed its old terms, which settled. A restore could revive them too.

**Cause.** The submission stayed `pending`. The feed has the id of another process's batch, but no result for a replacement, and the rotation removes the replacement without a trace.

**Fix.** After such a batch, and at its start, the gateway lists its open items. A pending submission with other terms is looked up, and ends as `superseded`. A restore reopens replaced terms only if the ledger has them.

| Option | Result |
|---|---|
| Adopt the other process's terms | A rotation often follows a theft, so those may be the thief's |
| Confirm nothing again if the feed has a foreign batch | The gateway cannot tell its own earlier batches from foreign ones, and a member with two processes would lose every open trade |
| **List the open items** | Chosen |

**What remains.** The outbox cannot know of a replacement that is made and cancelled while the gateway is down, or between two lists. No node can tell it either, so the manual keeps that step of a rotation.

**Cost.** While it has pending submissions and another process signs with its key, one list from f + 1 validators per second, or per 100 µs for each item if that is longer.

**Test.** `a_rotation_does_not_revive_terms_that_another_process_has_replaced`, and `requests_and_calls_of_another_process_follow_the_sequential_model` with the mutations `gateway-ignores-replacement-of-another-process` and `gateway-reopens-replaced-terms`.
