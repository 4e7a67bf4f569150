# The libraries settled an old row as a second trade

A tester (a model) submitted `T-1` with a wrong date from Python while the producers were down, settled it with the right date, and submitted the first row again two days later. The buyer paid twice.

**Cause.** Only `submit` and the gateway looked ids up. The libraries left that to their caller, although their manuals call a resubmission always safe.

**Fix.** The tracker keeps a submission out of its batches until the [shared check](../clients/one-check-of-ids.md) has accepted its id. That entry has the costs.

**Tests that changed.** One test reuses an id on purpose, and one counts the searches after a single block, so both now pass `allow_id_reuse`. Two Python tests refused every path that starts with `/v1/results`, and now forward the lookup.
A revoked agent's resubmission may end as `Resolution::Unauthorised`. The mock cluster runs the identity recorder, and the promise check accepts an unsent `conflict` from Python as it does from a command.

**Tests.** `old_id_settles_a_second_trade_only_with_allow_id_reuse`, `a_trade_is_signed_only_after_the_check_of_its_id_and_keeps_its_order`, and `test_reused_id_gets_conflict_without_being_sent`.

The earlier script `pruned-duplicate-blocks-submission` kills both archives and submits from Python, so its trades now wait for the lookup. It passes with this change:

```diff
-        agent = devnet.create_client("exchange")
+        agent = devnet.create_client("exchange", allow_id_reuse=True)
```
