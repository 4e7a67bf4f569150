# A byte order mark became part of a trade id

**Found** by a tester (a model). A row that was appended with a byte order mark settled under an id that looked like `T-2`. A clean export then
settled `T-2` again.

**Cause.** Only the first mark of a file is removed, and an id may hold any character but a control character.

**Fix.** `submit` refuses a `trade_id` with a format character (category Cf), which also covers zero-width spaces and soft hyphens.

**What failed or was rejected.** Removing the mark silently would settle a trade twice when a file that an earlier release has submitted is run again.

**Cost.** Such a file has to be corrected. Concatenated files that repeat the header are still read.

**Test.** `refuses_an_invisible_character_or_a_stray_quote_in_a_trade_id` fails without the fix.
