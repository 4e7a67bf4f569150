# One pruned duplicate left a Python submission's other trades unknown

A tester (a model) submitted one old trade and 20,000 new ones while the archives were down. The read of the old result took the call's whole deadline, and 14,001 settled trades stayed `unknown`.

Such reads now go through `ReadQueue`, newest block first. One that fails goes to the end with a longer timeout, and the feed gets as much time as the failure took. Short timeouts would have discarded responses whose verification is slow, so a response that has fully arrived is now verified even after its deadline.

Cost: a call can return after its deadline, by the time that it takes to verify a response.

Test: `test_unavailable_original_result_leaves_only_its_own_trade_unknown`.
