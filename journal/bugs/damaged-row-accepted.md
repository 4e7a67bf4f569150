# A truncated row settled at a wrong price, and stray quotes dropped a row

**Found** by a tester (a model). A file that ended within `84.20` settled at 8.00. Ditto marks in two consecutive rows hid the first trade.

**Cause.** The CSV reader closes an open quote at the end of the data, and accepts short rows. The check for hidden rows looked at each line of a cell
but the first.

**Fix.** An open quote at the end is an error. So is a cell of several lines that holds a row's separators and a name, or whose record is longer than
the header, and a `trade_id` with an unescaped quote. A last row without a line ending is refused if it lacks cells, or if its last cell
is the start of another valid value. That includes `1,23`, the start of `1,234.50`, unless something else shows the decimal mark.

**What failed or was rejected.** The first version missed a stray quote at the end of the header, which hid the first row of a quoted file; the
property test found it. It also reported a possible truncation in place of the row's other errors. A reviewing tester (a model) showed that one whole price disabled the comparison of decimals, and that rows appended in another encoding were skipped as notes.

The second version compared the last cell's length with the cells above it, which missed a file of one row and a price of 105 below prices of two digits.

Another tester (a model) cut a file after `EPEX-`, which was skipped as a note with exit status 0. Such a row is now refused if its first cell, or the start of its id, is that of an
earlier trade, or if there is none and it has no other text under `buyer`. A reviewing tester (a model) showed that the first version missed `EPEX 4712`, and refused
`TRL,0,0` on a day without trades. That version still skipped `OTC-` below ids that all start with `EPEX-`. A single word without a line ending is now refused too, unless it is an end
marker such as `EOF`.

**Cost.** A file that ends with a price such as `84.2`, an id, a local time or a word such as `Confidential` needs a final line ending.

**Tests.** `truncation_at_any_byte_changes_no_trade`, `truncation_of_the_only_row_changes_no_trade`, `refuses_a_last_row_that_starts_like_a_trade_and_has_no_line_ending`,
`refuses_a_last_word_without_a_line_ending_unless_it_is_an_end_marker` and `stray_quotes_change_or_hide_no_trade`, which puts one or two
quotes at every cell boundary of 18 layouts, fail without the fix.

**A cut that stays open.** A `trade_id` is any text, so `OTC 47` and `END` are each a complete note and the start of a row. Released versions document
such notes, so a reader either skips the cut row or refuses files that programs send today. Refusing them would gain little: the same file, cut a few bytes earlier, is valid
under any rule and lacks the same rows. No wrong trade is sent, and standard error names the skipped row.
`truncation_within_the_only_trade_id_with_a_space_is_refused` was an expected failure until [one rule replaced these guesses](../clients/truncated-files-and-other-columns.md).

**What stays open.** A file that is cut between rows is byte for byte a valid file. So is one that is cut just before the minus of `84.20-`; it is refused only
if an earlier price has a trailing minus. The cut must fall on that one byte, the price must be the last column, and a party's confirmation still needs the other party's match.
`truncation_of_the_only_trailing_minus_changes_no_trade` was an expected failure until [one rule replaced these guesses](../clients/truncated-files-and-other-columns.md).

An attempt refused a last positive price without a line ending, unless an earlier price had a leading minus. It refused the cut file, and also the complete files of three other tests:
most files have no negative price, and CSV allows the last line ending to be absent. It was undone. No reader can do better. The two files have the same bytes, so it either
misreads the cut one or refuses the plainest complete one, which both releases accept. Dropping the trailing minus from the format does not help, because the cut file no longer has it.
