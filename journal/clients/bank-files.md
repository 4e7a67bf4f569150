# Bank files

## Decisions

| Question | Decision | Reason |
|---|---|---|
| The reference of an obligation | ISO 11649, from the chain id, the cycle's number and the member's index | A cycle id with a member's name exceeds 35 characters, and `_` is outside the SEPA character set. Check digits turn a typing error into an unmatched entry instead of another member's payment |
| What the import looks at | The references of a row follow from the file alone. The books only decide whether the row is proposed | The same entry gives the same references every time, and the ledger decides what is a repetition. At first the import ignored the books, and [booked a charge as a payout](../bugs/bank-entry-booked-wrongly.md) |
| The key of an entry | `AcctSvcrRef`, never `NtryRef` | A bank may number `NtryRef` within one statement |
| The key of one of an entry's transactions | Both its own reference and the entry's, with its obligation in a batch | An index would differ if a notification and a statement order them differently |
| The message id of an order | The same for every export of a cycle | An id that follows the content would change after a partial import, and the bank would pay the rest twice |
| XML | `roxmltree` to read, `quick-xml` to write | Elements are found by local name, so one reader serves the versions. Types generated from a schema would bind it to one |

## What a tester found

| Defect | Fix |
|---|---|
| The reference held only numbers. After a restore, two admissions in another order gave one member's payment to the other | Its tag is a digest of the chain id, the cycle's id and the member's name. With the epoch instead, every reference of a repeated cycle would change, although the members have already paid with them |
| An entry that listed one of its two transactions was booked in full to that member | Such an entry is unmatched, and so is one whose only transaction has another amount |
| Two unmatched transactions of one entry had one reference, so the second was `already_recorded` | The suffix is the amount and a count. A digest of the texts could differ between a notification and a statement, and book the payment twice |
| The suffix was the amount while a transaction was unmatched, and its obligation afterwards. One that was recorded by hand before its cycle was closed again was booked twice | The suffix follows from the quoted reference, whether or not the chain knows it |

## Checks

The Python tests validate pain.001 against the ISO schema that the package `sepaxml` ships, with and without BICs, and compare one import with the parser `pycamt`.

The 20 camt.053 and camt.054 files in the test data of `github.com/genkgo/camt`, of versions 2, 3, 4 and 8, were imported once with the command. They are not in this repository. The one that is wrong on purpose got an error.
The other 19 were read, and each entry was listed as unmatched, since none quotes a reference of ours. With a reference inserted, the statement of version 8 was used for the variants below. Three notifications have
transactions that do not add up to their entry, and were listed with that reason. Most of the entries have no `AcctSvcrRef`. A bank that omits it cannot be imported automatically.

A generator then rewrote one file of each kind as spreadsheets, editors and people save them.

| File | Variants | Same result | Refused with the cause | Other |
|---|---|---|---|---|
| Payments | 65 | 31 | 32 | 2 cycle ids in another spelling, which the ledger refuses as `unknown_obligation` |
| Bank details | 49 | 36 | 11 | 2 names that were changed on purpose, and written as text |
| camt.053 | 20 | 19 | 1 | |

Two of the refusals are of ordinary forms, and stay as they are for trade files: an amount in scientific notation may be rounded, and a last row without a line ending may be cut off.

No real bank has seen these files.

## Payouts after a restore

A restore can abandon a cycle, or only the record of its payouts, and the export then listed payouts that the bank had made. The only guard was the message id, which changes with the cycle's number.

| Option | Decision |
|---|---|
| Refuse only the cycles that repeat an abandoned one | The ledger does not know them. A cycle under a new id takes the same balances |
| Require the statements, and compare them with the books | They lack an order that the bank has accepted and not booked, and nothing shows that the operator has given all of them. The operator must still vouch for the result |
| Record the reconciliation in the ledger | A new action, for the same statement by the same people |
| A marker file | A second operator's machine lacks it, and a backup can hold it |
| **Refuse every export until the command names the latest restore's epoch** | Chosen. It has no state, and a script that names one epoch stops at the next restore |

An operator who confirmed without reconciling could still pay twice, so the command now also [keeps its orders](../bugs/payout-ordered-twice.md).
