# Commands mishandled pipes and `nohup`

**Found** by a tester (a model). `2>&1 | head` aborted commands, `open-items --follow | head` never ended, `nohup` did not survive a logout, and a
piped trade file was reported as empty or blocked.

**Cause.** `eprintln!` panics on a failed write. The follower never learned of a closed pipe. A handler replaced an ignored SIGHUP. The file was
opened once per directory that was tried.

**Fix.** The binary defines an `eprintln!` that ignores errors, the follower ends after a write to a closed pipe, an ignored SIGHUP stays ignored, and
the file is read once.

**Cost.** None.

**Test.** `closed_standard_error_leaves_the_exit_status_to_the_operation`, `followed_open_items_end_when_their_reader_has_exited`,
`submit_under_nohup_ignores_a_hangup` and `file_from_a_pipe_is_read_once` fail without the fix.
