# With one silent archive, a short timeout never sent a trade

A tester (a model) found this regression of the shared check of ids. With one of two archives paused, every `submit --timeout-s 3` printed `unknown`.

**Cause.** The wait of 3 s for the second answer used the whole timeout. The marker that spares later processes that wait is written only at its end, so each run started afresh.

**Fix.** That wait is at most half of the read timeout. Writing the marker on cancellation would still have failed the first run.

**Cost.** With the libraries' default read timeout, a slow archive that answers its status gets 5 s instead of 10. A Python call whose own `timeout_s` is below the wait still ends as `unknown`, and the open client sends the trade afterwards.

**Test.** `silent_archive_leaves_half_of_a_short_timeout`.
