# One bank transaction was booked from its notification and from its statement

A tester (a model) imported a camt.054 and then the camt.053 of the same day. The member was credited twice, and the next cycle paid the excess out.

**Cause.** A bank gives an entry one `AcctSvcrRef` and its transaction another, and a file may state either or both. The import kept one of them, so two files gave two keys.

| Option | Decision |
|---|---|
| Always take the entry's reference | A notification of a single transaction may lack it, and payments that are already recorded have the other |
| Take the member, the amount and the day as the key | A member may pay the same amount twice on one day |
| Let the import look up each reference, and skip the row | Two imports that are proposed before either is submitted both pass |
| **Record all references in the ledger, and treat a match of one as the same payment** | Chosen. It is a rule of version 5 |

A payment that an earlier release recorded has only its main reference. A new row finds it through either of its own.

Two files that share no reference cannot be linked. The second row then exceeds what is unpaid, and goes to `unmatched.csv`, unless the member has paid at most half.

**Cost.** Up to three further references per payment in the state. `import-statement` makes one more request per 500 rows, and one per quoted cycle.

**Tests.** `transaction_is_one_payment_whichever_of_its_references_a_file_states`, `payments_of_one_import_never_exceed_their_obligation`, and `recorded_payment_is_a_repetition_and_no_excess`.
