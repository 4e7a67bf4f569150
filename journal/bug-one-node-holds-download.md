# One node could hold an export or slow the feed

A tester (a model) found it. An archive sent one byte per second, and a validator one block per page.

**Cause.** A download timed out only on silence, and the node that answered last stayed preferred.

**Fix.** A download fails once it is a timeout behind 8 kB/s. A page that ends below the verified height is followed by one
from a random node.

**Cost.** A node that sends valid blocks just above that rate still slows an export, since it looks like a slow link.

**Test.** `a_download_that_trickles_times_out` and `a_node_whose_pages_are_short_does_not_stay_preferred`.
