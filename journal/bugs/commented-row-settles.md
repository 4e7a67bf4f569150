# A row that was commented out settled

**Found** by a tester (a model). `# T-1,…` and `#T-2,…` settled under those ids, so `T-1` was paid twice, with exit status 0.

**Cause.** A row with `#` was a comment only if it had no terms, so that ids such as `#7` would work.

**Fix.** A line that starts with `# ` is a comment, and standard error names it, unless all trades start so. Any other row that starts with `#` and has the cells of a trade is an
error, unless `--hash-rows` says what it is. A `trade_id` such as `Total` is refused for the same reason.

**What failed or was rejected.** Skipping every such row would drop the trade `#7` with exit status 0. Taking a quoted cell for an id would settle a
comment from a spreadsheet that quotes all text. The first fix also skipped a second header that started with `# ` and had another order, which swapped the parties; a reviewing tester (a model) found it.

**Cost.** A file with ids such as `#4711` in its first column needs `--hash-rows trade`.

**Test.** `never_reads_a_commented_row_or_a_total_as_a_trade`, `comments_and_concatenation_create_no_new_trade` and
`ambiguous_or_damaged_row_settles_nothing` fail without the fix.
