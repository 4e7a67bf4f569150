# Silent producers delayed the results of late rows by minutes

The recorder of a tester (a model) met it on a chain without archives, with three of seven producers paused: 2,256 of 2,440 late rows had no result.

**Cause.** Each `outside_window` needs a search for an original result. The first passes run one at a time, each started at a random node, and a silent one took 5 s.

**Fix.** A reader starts with the node that has completed its previous search. A list of the silent nodes would miss those whose request the caller cancels, and would need an expiry.

**Test.** `search_starts_with_the_node_that_has_completed_the_previous_one`.
