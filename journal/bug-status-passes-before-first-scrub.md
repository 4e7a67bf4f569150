# `status` passed before an archive had read its log

Found by reading, by a model. A start reads only the summaries of the sealed segments, so an archive that was restored from a damaged backup reported no missing block until its scrub
got there. An operator could erase the other archive meanwhile.

`/v1/status` now has `is_first_scrub_pending`, and `status` fails while it is true on an archive. `/health/ready` does not, because the archive can answer.

Cost: after the restart of an archive, `status` fails for as long as reading its log takes. Not covered: a chain without archives, whose nodes scrub in 2% of a thread. All of them hold
every block there.

Tests: `status_fails_until_every_archive_has_scrubbed_its_log`, and the expected failure after it.
