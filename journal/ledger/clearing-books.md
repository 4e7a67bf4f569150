# Books, cycles and entries beside the released formats

The options here were compared by argument, not by measurement.

## Problem

Tried as a clearing house would, the ledger had no cut-off and no list of who pays whom. Clearing needs more state per member, and needs members to see effects that only execution can compute, such as
the amount of an obligation. Released clients recompute the account leaf, decode the settings strictly, and hash the summary. Stored blocks must keep their bytes.

## Where the state goes

| Option | Verdict |
|---|---|
| Collateral in the account leaf | Every account proof of a released client fails |
| Risk prices and the currency as settings | A released client reads the directory when it connects, so the first risk price would stop every member who has not upgraded |
| **A book per member, under `hidden_digest`** | Chosen. Proofs of day heads treat that digest as opaque, so their verifiers did not change |

Obligations were first meant to be a trie per cycle. A member then cannot prove that it has seen all of its own without a path for each. They are therefore in the member's book: a short list of the unpaid
ones, which the headroom needs anyway, and a trie of the paid ones. A cycle holds only a digest of its lines. The house's proof is all books plus those lines, and a line that no book lists as unpaid is paid.

The list is copied and hashed whenever its book changes, so it needs a bound. Refusing the cycle at the bound would let one defaulter stop everyone. The member's balance stays open instead.

## How a member sees an action

| Option | Verdict |
|---|---|
| The transaction in the summary, as for the older actions | A bulk payment would show every member the other 999 rows, and `close_cycle` has no amounts |
| A synthetic transaction with only the member's part | No change of format, but its id would match nothing that was signed |
| **Entries in the summary and in the write set** | Chosen. The top bit of an existing count announces them, so every earlier encoding and digest stays |

The write set must carry the entries, because a stored block is proven without a state. `results_root` covers them only through the summaries, so an entry under an index without a summary would pass unseen.
`ResultTree::rebuild` checks for that.

The signers are in the transaction's leaf only for clearing actions. Adding them for the older actions would break the released verifiers of those receipts.

## Decisions about money

| Question | Decision | Reason |
|---|---|---|
| Does an unpaid payout count as credit? | No | The bank pays it without asking the ledger, so it must be spent at the cut-off |
| A member pays more than it owes | The excess raises its balance | The bank already has the money |
| The house pays more than it owes | The row is refused | It is probably a repeated order, and a person must look |
| Does a reversal free the reference? | No | The next import of the same statement would book the mistake again |
| A known reference with other terms | `duplicate_reference`, apart from `already_recorded` | A bank that reuses references would otherwise lose payments without a sign |
| Is a house account a new kind of account? | No, a participant with a flag | Close-outs give it positions, and it needs statements, payments and a key to trade out of them |

`clearing_balance` stays minus the sum of the cash balances, because released clients check that. After the first cycle it is no longer minus the bank balance, which `books` derives instead.

## Evidence

`cargo test --release -p hinterland-ledger --test ledger clearing::properties` compares 30 seeds of 60 blocks with a model that recomputes each balance, position and headroom from plain lists. Every block is built,
replayed and applied from its write set by three ledgers, and one of them continues from a snapshot after a tenth of the blocks. `CLEARING_SEED_COUNT` runs more seeds. The model was written by the same language model
as the rules, so it checks the incremental machinery and not the reading of the requirements.
