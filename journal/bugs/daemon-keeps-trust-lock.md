# A daemon kept the trust file's lock for its whole life

**Found** by a tester (a model). A Python service made one call and detached, while the first write of the trust file was running. In 17 of 30 starts the lock stayed held, and `trust import` failed.

**Cause.** `flock` belongs to the open file description, which a forked child shares. The parent called `_exit` before it unlocked.

**Fix.** A writer first takes a POSIX lock on `PATH.writer`, which ends with its process, and marks that file until it has unlocked. A writer that finds the mark replaces `PATH.lock`. This is in `hinterland-trust`, so it applies to Rust programs too.

| Option | Decision |
|---|---|
| Wait for the writer in a fork handler | uWSGI runs none of Python's, and `pthread_atfork` needs `unsafe` |
| Only a POSIX lock | It does not exclude the `flock` of `eb350c3`, whose programs may share the file |
| Both locks on one file | NFS emulates `flock` by a POSIX lock, so the writer would block itself |
| The holder's process id in the file | Containers that share a volume have different namespaces |
| Write from a thread with `unshare(CLONE_FILES)` | Default seccomp profiles of containers refuse that call |

None of the rejected options was built.

**Cost.** One more file, and about ten system calls beside the two syncs of a write. If a writer dies and a program of `eb350c3` takes the lock next, one write of the new release can overlap that program's.

**Tests.** `detach_during_trust_write` in `process_cases.py`, and `flock_is_replaced_only_after_the_death_of_a_writer`.
