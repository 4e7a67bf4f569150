# Python reported a refusal for a pending trade, or repeated it without end

Testers (models) found both halves. A resubmission during a suspension got `suspended` although its confirmation was pending. After a `mismatch` under a shared key, the client instead signed the trade again in every block. Reading, by a model, added that a later batch's `mismatch` could be taken as one's own.

The ledger refuses a suspension, a limit and a closed gate before it looks at the pending confirmation, so no further confirmation can tell whether one exists.

`refusals.py` now asks f + 1 validators. The signer's own confirmation with the same terms gives `pending`. Otherwise the refusal is held until the feed has reached the current height, because the trade may have settled before the lookup. Over 20 trades are checked in the open items, or one by one if a counterparty has made that list too long. This replaced the client's copy of the ledger's rule for expiry holds.

A party's refusal costs a lookup and a round of statuses, and stays `unknown` without a quorum.

Tests: `test_resubmission_during_a_suspension_reports_pending_confirmations`, and the tests of refusals in `test_mocked_nodes.py`.
