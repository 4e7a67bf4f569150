# The import dropped a payment, and booked a charge as a payout

Testers (models) found both with ordinary statements.

| The statement had | What happened | Cause |
|---|---|---|
| Two payments with one `AcctSvcrRef` | The second was `already_recorded`, and no list showed it | The import took the reference for unique, although no standard requires that |
| A charge of the bank that quotes the payout's reference | It was booked as a part of the payout | Any debit with the reference counted |

**Fix.** The import proposes only what is certain, and lists the rest in `unmatched.csv` with the reason:

- a repeated reference within a statement, which gets a suffix under which it can be recorded;
- the reference of a recorded payment with another member, amount or booking date;
- a payment whose record has been reversed, which the first version called `already recorded`, as a further tester found;
- a charge or a return by its `BkTxCd`, and a debit that differs from the payout, because many banks send only their own codes;
- a row that exceeds what is unpaid, or has the other direction;
- every entry of a statement whose entries do not add up to its balances.

**A wrong first design.** It required each payout to equal its obligation. The guide for restores then failed: the first repeated cycle takes the trades of all abandoned days, so the bank's payouts are
smaller than the obligation, and those of the second day quote an obligation that no longer exists.

**A wrong second design** allowed a partial debit if the bank had booked it no later than the day on which a cycle after a restore was closed. A further tester showed that this describes every
ordinary cycle of a chain that was ever restored, where a charge was booked as the payout again. Dates cannot tell the two apart. Now a member's debits may be partial only if together they equal its unpaid payouts.

**Also fixed.** A spreadsheet removed the leading zeros of a reference in `unmatched.csv`, so the payment was recorded under another key. Such a cell now starts with an apostrophe, which the reader removes.

**Cost.** An overpayment needs a row by hand.

**Tests.** `second_entry_with_the_reference_of_an_earlier_one_is_unmatched`, `statement_whose_entries_differ_from_its_balances_pays_nothing`, `entry_that_is_no_certain_payment_is_unmatched_with_its_reason`, and `screening.rs`.
