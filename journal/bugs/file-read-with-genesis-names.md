# A file was read with the names of the genesis file

**Found** by a tester (a model). A row for the admitted `Utility-001` settled with `utility-001`, and an incomplete last trade of two admitted members
was dropped as a control record.

**Cause.** `submit` used the current directory only if the file failed under that of genesis. But a successful parse can rely on the absence of a
name.

**Fix.** Every lookup goes through `Names`, which records whether one missed. Such a file is read again with the current directory, and nothing is
sent if that is unavailable. A row with a delivery time and a duration is never a control record, and standard error names each skipped record.

**What failed or was rejected.** Reading the directory for every file is simpler, but a plain file could then not be sent without answers from a
quorum of validators.

**Cost.** A file with a title, a control record or a name in another letter case needs one fresh read of the directory, so it waits through a stall
for up to `--timeout-s`. Offline, `--dry-run` of such a file takes 5 s and says that it used the genesis names.

**Test.** `file_is_read_with_the_current_names` fails without the fix.
