# A first reading of the manual

## Method

The reader was a model that had written none of the project, and had seen no source code. At `054cd7a0` it read the README and `docs/concepts/`, and ran the commands of the tutorial and of three guides unchanged:
[correct a trade](../../docs/guides/members/correct-a-trade.md), [close the day](../../docs/guides/operators/close-the-day.md) and [audit the chain](../../docs/guides/auditors/audit-the-chain.md).
It ran each page as a script with a prebuilt binary, so it tested neither `cargo install` nor the demo. It then wrote down each promise in its own words, and only afterwards compared them with the list of promises, the reference and the internals.

One reading by a model says little about how long a person needs.

## Commands

No command failed, none needed a guess, and each printed what its page shows.

## The promises

| Promise | The reader's explanation | Verdict |
|---|---|---|
| P1 | Once I hold a receipt, a quorum has the trade on disk, and it survives a total power loss. Status 202 means nothing | Right |
| P2 | Honest validators have one final block per height, whatever producers and leaders do | Right |
| P3 | A quorum has replayed each final block, so one that breaks a rule never becomes final | Right |
| P4 | My client never sees a lower height. The trust file extends that across restarts, and an answer can still be stale | Partly wrong. A new client asks the validators for their heights, and its first read includes every block that was final. The page did not say so |
| P5 | With at most f faulty validators, my trade is final within 5 s. Otherwise I get an error, and nothing that I submit in the stall settles | Wrong twice. The bound is on blocks, not trades. Writes are refused only after 5 s, and clients keep sending, so a trade of a stall can settle later |
| P6 | Each slot still has a block when producers die | Right, apart from the listed limits of liveness |

The second mistake about P5 could cost money: a member who takes a timeout for a refusal may trade the same energy again under a new id.

## Passages that needed a second reading

| Passage | Difficulty | Change |
|---|---|---|
| Fault model: "With more than f such validators, the chain can fork" | It followed the list of nodes that are faulty for liveness, so it seemed to say that 34 stopped validators can fork the chain, against P5 | It names the faults, and stands with safety |
| Fault model: "It counts toward f until it is `active`, or until all such validators…" | `active` was undefined, and the subject changed within the sentence | Two sentences |
| Correct a trade: `# exits 1` | The preparation printed `error: 2 of 2 trades did not settle`, which looked like a failure | The guide says that a pending trade gives that status |
| Correct a trade: "A correction that waits, for quota or in a stopped gateway…" | Quota had not been introduced, and "it" could be either set of terms | The situation comes first, then the result |
| Close the day: "Its last column has the reference" | The last column on the screen is `status` | The guide says that `cut` omits it |
| Close the day: `"bank_balance": "-300.00000"` | The negative balance had no explanation | The guide gives the cause |

The limits of safety about retired keys and about reused ids also needed a second reading. They are unchanged, because each clause is a separate condition.
