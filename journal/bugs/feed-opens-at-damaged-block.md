# A feed that started at a damaged block answered 200

Found by reading, by a model, and shown by a test. The stream ended at once, and only the next request got `storage_unavailable`.

**Cause.** Since [lagging feeds share their blocks](lagging-feeds-rebuild-every-block.md), the route read only the block's proof before it answered.

**Fix.** It waits up to 100 ms for the first frame, and returns that frame's error. Waiting without a limit would make clients ask further nodes to rebuild the same block.
A later failure ends the stream, as at any other height.

**Cost.** The response of a feed whose first block is slow to rebuild starts 100 ms later.

**Test.** `feed_that_starts_at_a_damaged_block_gets_an_error` fails without the fix.
