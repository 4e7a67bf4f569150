# An unknown format version was not named, or a file was changed first

**Found** by a tester (a model). For an unknown version of a snapshot manifest, the error named neither the file nor a version. For one of the journal or the index, the log's torn tail was truncated before the refusal.

**Cause.** Only the checkpoints and the segments' headers were inspected before the log was opened.

**Fix.** The inspection covers the journal, the index and the segments' summaries, and the manifest's error has the path and the versions.

**Cost.** A start reads the end of each file of the journal. An archive gains about 1,300 a day at 3,000 trades/s, against 800 segments, whose headers a start reads too. A first fix read only its last 1,024.

**Tests.** `inspection_names_the_file_and_the_unknown_version_of_a_manifest_journal_or_index`, `inspection_covers_the_whole_journal_of_an_archive` and `summary_of_an_unknown_version_is_refused_without_a_change`.
