# A client lost the trust file's evidence of a fork

**Found** by testers (models), in three forms. An idle client that shared the file replaced its block with one of a forked chain. A client that could not write the file only warned, and then traded on a fork.
A file that was a symbolic link to a volume was replaced by a regular file.

**Cause.** A process read the file once, linked later blocks to its own copy, and wrote the higher of the two blocks without relating them.

**Fix.** A write replaces the file's block only if the process knows it to be an ancestor: it is the block that the process last read or wrote, or no slot is skipped between it and a regular block that the process has trusted.
Otherwise the process adopts the file's block and asks the nodes. It also reads the file before it links across a gap, so an idle client or gateway refuses the fork itself. A fallback block no longer counts for the rule of slots, because it takes the slot after its parent even after an outage.

`Client` and the transactions write the file once before they submit, and fail if they cannot. A running client sends no batch while its writes fail. `HINTERLAND_TRUST_FILE=off` opts out. Writes and the lock follow a link.

That fix counted a timeout of the lock as a failed write. A tester (a model) paused a reader that held the lock, so the member's gateway sent no withdrawal, and 8 of 60 parallel `submit` commands failed with syncs of 30 ms.
A writer without the lock now stores its state in a file of its own, which every reader merges. The check at the start waits for no lock, and withdrawals are sent even while writes fail.

**Rejected.** Only warning of a timeout would lose every block for as long as the holder is paused. Adopting every block of another process makes each process ask three nodes every second. Ending a running client at a failed write would turn a short lack of space into an outage that needs a person.

**Cost.** A client's start has one more write of the file, with two syncs.

**Tests.** `idle_reader_refuses_a_fork_that_only_another_process_has_evidence_of`, `write_keeps_a_block_of_another_process_unless_it_is_an_ancestor`, `client_submits_only_while_it_can_write_the_file`, `holder_of_the_lock_blocks_no_writer_and_erases_no_evidence` and `symbolic_link_stays_and_its_target_is_written`.
A Python test asserted that a client trades without its file, and now asserts the refusal.
