# The back office's page showed old figures as current, and denied trades

A tester (a model) found these in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| After a pause of 14 s, the old balance stayed for 54 s | The next read waited five times as long as the last, and no figure had an age | That wait is at most 10 s. Each answer shows its participant and the age of its request |
| A stalled chain looked normal | A reader that has synchronized once answers in a stall | `/v1/status` has `is_stalled`, from the monotonic clock |
| An altered receipt stayed "Valid" | The browser reports no change for the same file name | The input is cleared |
| A refused or unexecuted submission "did not exist" | The search read only results and open items | It also reads the outbox, through its index of unsettled submissions |
| So did a trade that the other party had withdrawn | That result is only in the other party's feed | The search takes the other party's name, and says so. Looking the id up with every participant would cost 4,000 identities per search |
| An id with outer spaces found nothing, or another trade | It was trimmed | The exact id comes first |
| A statement of an open day was "proven complete" | The note had no height | The page requests a height, and names it |

The page also names a suspension, a proxy's error, a changed token, each trade's amount and the currency, and reaches all open items. A receipt with a byte order mark is valid in every command.

**The dashboard** suspected a producer whose blocks were the only empty ones. That named an honest one twice in 280 s at 3 trades/s, and missed two that censor. It now needs half of the producers to have ten trades in every block.

**Tests.** The last three of `back_office.test.js`, and `model.test.js`.
