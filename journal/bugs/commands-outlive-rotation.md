# `submit` and `--follow` ignored the rotation of their key

A tester (a model) found it. `submit` printed `pending` for a cancelled confirmation, and `feed --follow` warned without end.

**Cause.** A bulk submitter could not learn that its client had stopped, and `--follow` retried every error.

**Fix.** `Client::wait_until_stopped` ends `submit` with the cause, and its pending rows become `unknown`. `--follow` exits 1
on the refusal of f + 1 validators.

**Cost.** None.

**Test.** `a_rotation_ends_submit_and_the_followed_feed`.
