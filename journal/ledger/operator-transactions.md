# Administrative transactions

## Problem

Participants, keys, agents and credit limits were fixed by the genesis file, so a batch's validity depended on the chain id
alone and was memoised on that. Changing them needs transactions that k of m operators sign offline over hours, that execute
once, and that cost the trades nothing. Except where a number is given, the rejected options were reasoned about and not built.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Transport | An unsigned batch wraps the signed transaction, and the producer picks its `expiry_slot` | A second list in the block repeats the mempool, streaming, compact blocks and `payload_root`. A batch that the operators sign expires in 60 s |
| Exactly once | A record per transaction id in a trie, which also locates the result | A sequence number needs a network to propose, and one abandoned proposal blocks all later ones |
| State growth | A participant gets one transaction per block, and its record is dropped 1 h after an expiry of at most 1 h | Permanent records would let any member grow the state without bound |
| When a change applies | From the next block | Within the block, signatures could not be verified in one pass before execution |
| Memoised verdict | It names the directory digest and the signer's key. Another digest repeats the content check, and only another key repeats the signature | With the digest alone, one member that toggles an agent in every block makes every node verify every queued signature again |
| Revoked agent, suspension | An outcome per confirmation | As an invalid batch, one member's revocation would block up to 999 trades of others, which the agent's client resends unchanged |
| Trees of old blocks | The write set has `participant_count`, and the directory is append-only | A directory per height |
| Credit limits | In the account only | In the directory, which is public, they would leak |
| Gate extension | It lowers the two existing cutoffs, and is refused once the results are dropped | A closing time per delivery breaks the single threshold that the tries, the index and the snapshots expire by |

The last rule has a cost: a gate that closed more than 1 h before the extension executes stays closed, because reopening it
would settle a resubmitted trade a second time.

## Cost

`cargo run --release -p hinterland-ledger --example replay`, without LTO, on an AMD EPYC with 32 vCPUs. The builds before and
after ran alternately, five times each, while other work held the load average near 90. The figures are the median and range
of `replay` in µs per trade, and per block for the empty one.

| Scenario | Before | After |
|---|---|---|
| `Agent/0` | 32.3 (27.2–39.9) | 36.0 (27.7–37.4) |
| `Agent/1500` | 5.64 (4.65–5.96) | 5.25 (4.46–5.84) |
| `Agent/100000` | 1.62 (1.54–2.05) | 1.54 (1.47–2.04) |
| `TwoSided/1500` | 5.65 (5.32–7.67) | 6.41 (4.63–7.42) |

No difference is outside the noise, which is too large to exclude one of 10%. The fastest runs are within 2% for the empty
block, and faster after the change in the other three. The `signatures` column of `Agent/100000` fell from 0.138 (0.123–0.145)
to 0.092 (0.088–0.112): the check of an agent now reuses the parties' indexes instead of looking both names up again.

A block that changes the directory clones and hashes all of it. That is linear in the number of participants, and was not
measured at 10,000.

## Mistakes

The first version of `hinterland token` only warned about a key that the genesis file does not list, because the key might have
been rotated in. An existing test showed that this turned a wrong key file into a token that fails later. The command now checks
such a key against the proven directory.
