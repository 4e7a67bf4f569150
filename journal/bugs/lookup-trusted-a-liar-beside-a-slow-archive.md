# The lookup of ids trusted a liar beside a slow archive

A tester (a model) emptied one archive's answers and delayed the other's by 4 s, and an old row settled as a second trade. An archive that only lagged limited `submit` to 50 rows/s.

**Cause.** The lookup accepted one answer after 3 s, however many archives there were. It waited again for any node that answered its status, and the size of its requests shrank with that wait.

**Fix.** With three archives it requires two answers. With fewer, each node has a budget of waiting time. [The decision](../clients/slow-and-lying-record-nodes.md) has the options, their costs and the case that remains.

**Tests.** `one_denial_does_not_suffice_with_three_archives`, `claim_counts_although_its_archive_misses_the_next_lookup`, and those in `record_nodes/tests.rs`.
