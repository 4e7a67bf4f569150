# A first read returned old state from a removed or isolated node

A tester (a model) found it. `account` printed an old balance and exited 0, through removed nodes or through the only
validator that it reached.

**Cause.** Without a quorum, or if its height was not final, the reader fell back to any height that a node could prove. It
also took the last block of an epoch for the current one.

**Fix.** Both fallbacks are gone, and the last block of an epoch needs a quorum of the next. An idle reader synchronizes
again before it reads, if it can.

The first version gave each round of status requests a fixed time. A tester (a model) showed in the Python client that 100 handshakes
exceed it on a slow link, so a round now ends only on silence (`a_first_read_waits_while_statuses_keep_arriving`).

**Cost.** In a stall a new reader fails unless it is given a height, with `--min-height` or `set_min_height`: f isolated and
f lying validators look the same as a stall. A reader with a height can wait 5 s for its attempt. Connecting still succeeds,
so writes keep retrying.

**Test.** `without_a_quorum_only_a_reader_with_a_height_reads_current_state` and
`in_a_stall_reads_need_a_height_and_withdraw_has_one_timeout`.
