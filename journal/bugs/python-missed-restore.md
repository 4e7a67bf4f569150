# Python missed a restore, or reported it late

Testers (models) restored a whole network. A cursor above the restored chain gave `UnavailableError` until the chain had regrown. A submission continued in the new history, and reported `pending` for a settled trade.

A submission now checks each block's `parent_id`, as the feed does. Both also compare their height with the `certified_height` of a quorum, which no final block exceeds. `after_height` above it is refused too, because waiting would skip events. Once the chain has regrown, a height alone cannot show a restore.

The cost is a round of statuses whenever a wait for a block fails.

Tests: `test_cursor_beyond_the_chain_is_refused_at_once` and `test_submission_stops_if_the_chain_lacks_its_last_block`.
