# A truncated row settled at a wrong price, and stray quotes dropped a row

**Found** by a tester (a model). A file that ended within `84.20` settled at 8.00. Ditto marks in two consecutive rows hid the first trade.

**Cause.** The CSV reader closes an open quote at the end of the data, and accepts short rows. The check for hidden rows looked at each line of a cell
but the first.

**Fix.** An open quote at the end is an error. So is a cell of several lines that holds a row's separators and a name, or whose record is longer than
the header, and a `trade_id` with an unescaped quote. A last row without a line ending is refused if it lacks cells, or if its last cell is unquoted
and shorter than one above it (for a number: has fewer decimals), or starts a longer name.

**What failed or was rejected.** The first version missed a stray quote at the end of the header, which hid the first row of a quoted file; the
property test found it. It also reported a possible truncation in place of the row's other errors. A reviewing tester (a model) showed that one whole price disabled the comparison of decimals, and that rows appended in another encoding were skipped as notes.

**Cost.** A typed file whose last price has fewer decimals than another needs a final line ending. Some damage cannot be detected: a file that is
cut between rows, or within an unquoted last cell that still resembles the others or is in the only row, is byte for byte a valid file, since CSV
makes the last line ending optional. Requiring that line ending would refuse what many editors and programs write.

**Test.** `truncation_at_any_byte_changes_no_trade` and `stray_quotes_change_or_hide_no_trade`, which puts one or two quotes at every cell boundary of
18 layouts, fail without the fix.
