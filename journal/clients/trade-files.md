# Reading trade files

## Problem

Each cell was read alone, in whichever convention fitted it. So one file was read with two decimal marks, `14:00-14:15` had a UTC offset
of −14:15, and `84,-` had a trailing minus sign. The wrong terms settled, with valid receipts.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Decimal mark and date order | The option, or else the first cell that fits only one, holds for the file | A majority of cells, which guesses |
| `1,250` between semicolons, with no other decimals | Refused | A decimal comma, as before: the reported file without its `1,249.75` would still settle 1.25 MWh |
| `1,250` beside `84.20` | Refused, unless a number shows grouping | 1250, which misreads a mistyped mark by a factor of 1,000 |
| `1.250` between commas, with no other decimals | 1.25, the standard format | Refusing it, which would break clean files |
| Periods | Refused | Reading the start: `04:00-05:00` is also a time in New York |
| Windows-1252 | One lossy UTF-8 decoding, with an error only in a used cell | Guessing the code page, which could change a `trade_id` |
| Rows below the last trade | Skipped unless they have terms, two names or the start of a trade | A list of tags such as `TRL`, because every exporter has its own |

## What failed

The first rule for periods refused only an end that is after the start. The property test found `04:30-04`, at seed 1098. It then
passed 30,000 seeds, and runs 2,000.
