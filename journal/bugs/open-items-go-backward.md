# Followed open items returned to older state

A tester (a model) found it. With some honest validators cut off, a settled trade was `pending` again and a pending one
`closed`.

**Cause.** A list verifies no block, so `min_height` stayed at the start of the process.

**Fix.** The reader synchronizes before each list, and a watcher fails its poll if it cannot.

**Cost.** One status request per validator and poll. In a stall `--follow` prints warnings.

**Test.** `open_items_do_not_return_to_the_height_of_stale_validators`.
