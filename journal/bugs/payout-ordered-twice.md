# A payout was ordered twice

Testers (models) showed three ways, each with exit status 0.

1. A second `cycle payouts` with another `--message-id` repeated the payouts of the first, because the ledger learns of a payout only from the next statement.
2. The guide for restores, followed literally with two abandoned cycles, paid a member twice. The first repeated cycle took the trades of both days, and the second day's payout matched no obligation.
3. `--reconciled-restore` checked only a number that its own error printed.

A later tester found that the guide lowered limits before the members' trades had returned, so a trade that had settled got `credit_rejected`.

| Where to record that a payout is ordered | Decision |
|---|---|
| In the ledger | A restore undoes it, which is the case that matters. It would also need the operators' signatures between the export and the upload |
| In the bank's statements | They lack an order that is accepted and not booked |
| **A directory with a copy of each order, beside the trust file** | Chosen. It is outside the nodes' backups, and the copy is the pain.001 file itself, so orders of earlier releases can be added |

An order omits a member if an earlier order pays the same obligation, or pays money that no obligation has recorded. `--reorder` names a member whose transfer has been returned.
A second operator's machine has an empty directory. Its first order of a cycle has the cycle's fixed message id, which the bank refuses as a duplicate, and `--message-id` needs an earlier order in the directory.

The guide now repeats what allows trading first, and what restricts it after the trades. Its test has two abandoned cycles and a simulated bank.

**Cost.** The directory needs a backup, and operators who share the work must share it.

**Tests.** `no_further_order_and_no_restore_repeats_a_payout`, and the guide `reconcile-after-a-restore.md`.

The tester's script imported the statements one at a time. The guide now imports them together, so that a member's debits add up, and the script needs this change:

```diff
-    for statement in statements:
-        import_bank_file(devnet, statement)
+    second_report = re.search(r"<Stmt>.*</Stmt>", statements[1], re.S)[0]
+    import_bank_file(devnet, statements[0].replace("</Stmt>", "</Stmt>" + second_report))
-                              "--house-iban", HOUSE_IBAN, "--reconciled-restore", epoch, "--message-id", f"REST-{cycle}")
+                              "--house-iban", HOUSE_IBAN, "--reconciled-restore", epoch)
```

A further tester showed that the script could not fail with `--message-id`, which the command now refuses for a first order.
