# Truncated files and other columns

## Problem

A file that was cut before the minus of `84.20-` settled at +84.20, and the cut row `OTC 47` was skipped as a note. Five functions guessed whether a last row
without a line ending was complete, from its decimals, its UTC offset, the earlier rows and words such as `ende`. Each patch had left a case, because a
cut file and a complete one can have the same bytes. Of 669 prefixes of three files, 49 gave a wrong trade or skipped a row. None of those ended with a line ending.

Other columns were ignored without a word. Rows in EUR and NOK settled into one balance, and a row with the status `CANCELLED` settled.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| A last row without a line ending | Refused, unless it has all cells and the last is quoted or ignored. `--assume-complete` overrides that | Better guesses: no rule can separate equal bytes. Refusing every such file, which fails those whose last column is free text |
| A cut between rows | `--expected-row-count` | Checking `TRL,3`: exporters count different things. A mandatory count or a saved profile, which ordinary files lack |
| Other columns | Named on standard error, and checked if the header or a cell shows a currency, a unit, a status or an action | Refusing every unknown column, which every real export has. A warning alone, which nobody reads in a scheduled job |
| Statuses | A list of live ones. Anything else is an error | A list of dead ones, which settles `X` or `Pending`. It is used only under headers that show no status |
| A cancelled row | An error | Skipping it: its trade may be pending or settled, and the author must withdraw it |
| A header in another language | The cells still show `cancelled`, `kWh` or a second common currency | Only headers |
| Workload files | The same checks, through `TableOptions` and `ExtraColumns` | The whole reader, whose titles and locales a generated file never has |

## Traps

- A quoted last cell is not always complete. `"5"` is a prefix of `"5"" pipe"`, so a quoted `trade_id` needs the line ending too.
- A status or a currency is no ignored column for this purpose: a cut after the separator leaves an empty status, which is live.
- `unit` as a word of the header would also match `business_unit` and `unit_price`, so it needs to stand alone or with a word such as `quantity`.
- `KW` and `GW` are initials more often than units, so under an unknown header only `MW`, `kWh`, `GWh` and `TWh` count.
- Matching whole words failed open. A tester (a model) settled cancelled rows under `Cancelled (Y/N)`, `cancel_ind` and `isdeleted`, because databases drop the letter case that separates words. Headers are now
  matched without separators, and a participle such as `cancelled` counts anywhere. A stem does not, because `reverse_charge` and `cancellation_fee` are ordinary columns.
- The header `price_per_mwh (¢)` equalled `price_per_mwh`, because normalization drops symbols.

## Result and cost

The tests check every prefix of 48 files, for 27 of them also in UTF-16. Of 147 variants of two files as people and spreadsheets save them, two became
refusals: the one without a final line ending whose last cell is a bare price, and one whose currency is an invented word. `EUR.` and `ＥＵＲ` were refused at first.
The first refusal is the real cost, because some exporters omit the last line ending. Their users pass `--assume-complete`.

## What has no fix

The genesis file names no currency, so a file that is wholly in another one can only be named, not refused. A status that is a private code under a private header
looks like any other column, and so does a plain one if the file is cut just before it.
