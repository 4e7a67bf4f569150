# One server counted as several validators

It was found by reading, by a model, and a tester (a model) reproduced it. With one URL in two entries, that node alone could
deny a settled trade.

**Cause.** The client counted the names under which it asked.

**Fix.** It lists each URL once per role, and a status must name a validator with that URL.

**Cost.** One gateway in front of all validators no longer serves a first read.

**Test.** `one_stale_node_under_several_names_is_no_quorum`.
