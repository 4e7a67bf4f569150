# Changing operators, payment references and the sum of pending confirmations

Each change had to leave the outcomes and roots of stored blocks as they were. The options were reasoned about, not measured.

## Settings in the directory

Operators, auditors and the threshold were part of the chain id, so a departed operator kept its authority and its tokens.

| Option | Verdict |
|---|---|
| New fields in the directory | Changes every stored `state_root` |
| A trailing optional field | A snapshot manifest embeds the directory, so its encoding must be self-delimiting |
| A tagged list of the values that differ from genesis, behind an empty participant list as marker | Chosen at first. The list then [moved out of the directory](changeable-settings.md), because released clients refused it |
| One action that replaces a whole list | Of two concurrent proposals, the later would restore an operator that the earlier removed |

The cached verdict of a batch assumed that operators' keys never change, and compared only the first signer's key.

Requiring a token for the directory broke three things that had relied on it being public: an anonymous submitter's check of a
transaction, the proof that a client's own key was rotated, and a client with a slow clock, which learned the chain's time from it.
We had foreseen the first two, and a fault test found the third. The first two now rest on f + 1 validators, and the third on headers.

A token has no time of issue, so its lifetime is bounded by refusing an expiry more than 24 h ahead. Adding that field would have
broken every program that signs tokens. An old long-lived token therefore works again during its last 24 h, unless its key is gone.

No verifier can close that window while it accepts released clients. Ed25519 is deterministic, so a token that was signed a year ago and
expires in five minutes has the same bytes as the one that a released client signs now. `hinterland token` issues no long token any more.

| Option | Why not |
|---|---|
| Nodes remember each token that they refused as too long | Its holder reads the expiry from the token, and does not present it earlier |
| A second format with a time of issue, and 1 h for the old one | The window shrinks to 1 h and stays open, and released programs with daily tokens break |
| Refusing a subject's old format once it has used the new one | It breaks a member that upgrades one of two programs, and needs state on the chain. A rotation has the same effect |

## Payment references

`BANK-2` and `BANK-2 ` were both credited. From rules version 2 the ledger also records a canonical form. It keeps punctuation,
because `1-23` and `12-3` are different invoices, and merges `0` with `O` and `1` with `I` and `L`: a wrong refusal costs a suffix, and
a wrong acceptance costs money. Refusing all but ASCII would have needed no Unicode tables, but would refuse references in use.

The state has only a hash of each version 1 reference, from which no canonical form follows.

| Option | Verdict |
|---|---|
| The ledger looks up common spellings | Kept: deterministic, and needs no history. It misses an old reference in mixed case or with a confusable letter |
| A node reads the old references from its blocks before it accepts a payment | Kept: complete where the blocks exist, so clients ask an archive if the validators have pruned them |
| The operators reveal all old references by transaction | Complete and deterministic, but a chain would be unprotected until they did |

## The sum of pending confirmations

A unit of quota takes [up to 1,140 bytes](pending-memory.md#quota-units-and-compaction-by-size), so 1,000,000 units take 1.14 GB.

| Option | Verdict |
|---|---|
| One limit on the sum | Two members could make every other member's confirmations fail |
| Equal shares only | With 1,000 members, the busiest would have 1,000 units |
| 250,000 units in equal shares, and a pool of 750,000 | Chosen. One member still reaches the default `pending_quota` |

Clients infer from the order of their own results whether a refusal was theirs, so units return to the pool only in the next block.
A first version let a member reuse its own released units at once. Because the last confirmation may exceed a limit by 9 units,
releasing 1 unit and storing 10 would then have grown without bound.
