# A trade file stated other terms than those that settled

Testers (models) found three forms of one mistake: the reader checked only the positions in which it expected a meaning.

| The file had | What happened | Cause |
|---|---|---|
| A further column `Amount (GBP)`, `Value (£)` or a cell `1052.50 GBP` | The row settled at the same number in EUR | Only the eight headers of the terms were searched for a symbol, and a cell counted only if it was exactly a currency |
| `Trade Cancelled`, `Trade Cancel`, `CNCL`, `Stornokennzeichen` = `X`, or `kW` | The row settled | A void word counted only as the whole cell or as its first word |
| Two trades and `TRL,3` | Both settled, and the missing trade went unnoticed | Control records were skipped unread |

Python's `Trade` also accepted a local time that the clocks skip, and moved it by an hour.

**Fix.** Every further header and every amount is searched for a common currency. A cell is void if it ends with a participle such as `cancelled`, or if it has one void word
beside qualifiers such as `trade`, and no negation. `control_count.rs` reads the counts. `count_intervals` refuses a time in a gap.

**Which counts are accepted.** Formats count the trades, all records from the header on, or all lines, and the reader accepts these three. It refuses the trades plus one, although some format may count
its header and not its trailer, because that is also exactly one lost row. `--expected-row-count` is the remedy. Any whole number of the record may be the count, since a version or a total can precede it.

**What stays accepted, on purpose.** `replaces cancelled T-7` is free text about another trade. `CAD-12` and `NOK4711` are ids. `try`, `sek`, `cad`, `ron` and `aud` count in a header only in capitals. `KW` may be initials.

**What a second tester found.** The first version refused `Good till cancelled`, `EOF,20300131,141500`, `FOOTER,Page 1` and `Check OK/NOK`. It accepted `Trade cancelled by seller`, psql's `(4 rows)`,
a count in a comment, `AMOUNTGBP` and `US$1052.50`. An unlabelled number from 10,000 that is ten times the trades now counts as a time, so a file that has lost nine tenths of its rows above such a trailer passes.
A generator of 144 variants of two samples found nothing else.

**Cost.** A file with a reporting currency beside the ledger's needs `--ignore-column` once.

**Tests.** `compares_the_currency_of_titles_notes_and_dollar_signs_with_the_ledger`, `refuses_a_value_that_changes_the_meaning_of_its_row…`, `control_record_that_counts_other_rows_is_refused…`, and
`test_unrepresentable_value_is_refused_with_its_field_name`. The property tests wrote `TRL,3` below any number of trades, and now write the true count.
