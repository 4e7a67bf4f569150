# Python's tests asserted less after the binding

**Found** by a review of a model. The old tests patched the client's internals or altered JSON pages. The Rust client reads binary pages and chooses its nodes at random, so the port dropped or weakened them.

**Fix.** `binary_pages.py` encodes an altered page, and the proxy makes whichever node is asked first the faulty one.

| Restored | Test |
|---|---|
| A result, or the summary too, is hidden behind a valid Merkle proof | `test_feed_that_hides_a_result…`, which now also requires the cause, and that an unaltered page passes |
| A page beyond its limit, the longest trades, short pages, and a node with only old blocks | Four tests in `test_faults.py` |
| Settlements that are omitted, reordered, moved or repeated, or that make no progress | `test_list_fails_if_every_node_lies` |
| Two of seven validators agree on false open items, and are asked first | `test_faulty_validators_cannot_hide…` |
| One of the first two validators refuses a lookup | `test_refusal_of_one_of_the_first_two…` |
| The silent or endless node is the one that is asked first, also of a running client | Three tests in `test_failover.py` |
| A correction or a withdrawal starts before the client has seen the confirmation execute | `submit_without_results` |
| Each of the four methods passes the default timeout | `test_default_timeout_covers_four_long_blocks` |

None of them found a defect. The old tests of short pages required another node after one page. The Rust client draws the next node at random, so the first port failed in one of two runs, and the tests now allow 30 pages.

**Not restored.** The tests of the deleted router, tracker, search and download monitor, and of a wrong clock, patched code that no longer exists. `hinterland-client-core` and `hinterland-client` test those rules.
A list of settlements from before rules version 4 needs old data, which only the end-to-end tests of upgrades have.
