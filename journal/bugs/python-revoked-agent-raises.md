# A revoked agent's `submit` raised after trades had settled

Two testers (models) revoked an agent in the block of its resubmission. The original result of a duplicate was then forbidden, and the exception hid the call's other results.

The client now confirms those trades again, as the Rust client does, and gets `unauthorised` one block later. `submit` returns its `Submission` after any denial.

Cost: one repeated confirmation of each such trade, and one block of latency. A caller finds a denial in `last_error` instead of an exception.

Test: `test_agent_that_is_revoked_during_a_resubmission_gets_every_resolution`.
