# Python's watcher slept for nine times an outage

A tester (a model) stopped all nodes for 15 s, and the next change arrived after 120 s. The interval was ten times the duration of the last poll, retries included.

It now depends on the number of items, from 2 s to 20 s.

Cost: a watcher no longer polls less often when the nodes answer slowly.

Test: `test_outage_does_not_prolong_the_pause_after_a_poll`.
