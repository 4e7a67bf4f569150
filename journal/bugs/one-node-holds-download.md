# One node could hold an export or slow the feed

A tester (a model) found it. An archive sent one byte per second, and a validator one block per page.

**Cause.** A download timed out only on silence, and the node that answered last stayed preferred.

**Fix.** A download fails once it is a timeout behind 8 kB/s. A page that ends below the verified height is followed by one
from a random node.

A node just above that rate still slowed an export, which now leaves a node that delivers under 100 kB/s for a sixth of the
timeout. That limit halves each time, because a slow link looks the same.

A tester (a model) saw the status probe end honest downloads behind a queue of 2 s, so its timeout now doubles after each such
failure. It also noted that a statement's count sends one byte per block, which now needs only 50 blocks/s.

**Cost.** On a slow link an export changes its node up to four times.

**Tests.** `a_download_that_trickles_times_out`, `a_node_whose_pages_are_short_does_not_stay_preferred`, `an_export_leaves_a_slow_node`,
`a_later_download_succeeds_on_a_link_with_a_long_queue` and `a_download_within_its_time_per_byte_completes`.
