# Correcting, withdrawing and cancelling pending confirmations

## Problem

In release 0.1.0 a member could follow the manual and lose money in four ways. A thief's confirmation survived the rotation of the key.
A confirmation that named the wrong counterparty could not be withdrawn. An old file silently undid a correction. And only the second
party learned of a mismatch, so after the first party's correction each waited for the other until the trade expired.

One constraint decided most choices. A released client cannot decode an unknown outcome, and rejects a block in which it receives a
result that it does not expect. Its feed then never passes that height. So no member's action may put a new kind of leaf into another
member's feed. The options were compared by argument, not by measurement.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How is a withdrawal or a replacement sent? | A batch with a one-byte intent. Ordinary batches keep their bytes and ids | A transaction: one per member and block, executed after all confirmations, and with a second retry mechanism in each client |
| Is a withdrawal final? | Yes | If the identity stayed free, the old file would confirm the wrong counterparty again |
| Who receives `withdrawn`? | Its submitter. The other party gets `conflict`, and the receipt by lookup | Both parties: one member could stop another's released client. Reporting it as `expired`: compatible, but the receipt would state a false cause |
| What does a withdrawal of nothing do? | `not_pending` | Blocking the identity: a mistyped id would report success while the real confirmation stays |
| What do other terms without `replace` get? | `mismatch` | A new outcome: a released program that corrects a trade would hang instead of getting a refusal. A check in the client: it races, and leaves released clients exposed |
| What does a rotation do? | It removes the confirmations, and the identities stay free | `expired`: a routine rotation would force new ids for all open trades |
| Which agents does a rotation revoke? | All, at the end of its block, since the old key's transaction may follow it there | Those authorised since the theft: the ledger does not know that time. Only during a suspension: the default procedure would stay unsafe |
| Do revoked agents count toward the limit of 100? | No longer: a thief could use up the slots for ever. The participants bound the list, to 330 kB for one member among 10,000. A hundred such members would exceed the 64 MiB that clients accept, so they count again from a total of 500,000 | Dropping the oldest revoked name: one member could then invalidate an agent's batch that holds other members' trades |
| Where are refused terms kept? | In the state, 43 bytes per pending confirmation at most | A leaf for the first party: see the constraint. A node-local index: lost by a snapshot sync, and different between nodes |
| Do refused terms settle once the first party adopts them? | No | The second party was told that its confirmation was refused, and may have traded elsewhere |

## A wrong guess

The clients' matching of results looked unaffected. But a leaf does not name its batch, so one process's `mismatch` could resolve
another process's replacement of the same terms, which was in fact pending. Both clients now repeat such a confirmation once.

## Open items without a proof

At first a client took the list from one node, and kept asking that node. A faulty one could hide a mismatch until the trade expired, or
alter the terms so that `withdraw` failed every time.

| Option | Verdict |
|---|---|
| A proof | Pending confirmations are stored by batch. Proving that none is missing needs a trie per participant, updated by every confirmation |
| f + 1 equal lists, as for a lookup | 34 copies per poll with 100 validators: 1.3 GB for 100,000 items of about 400 bytes. Under load no two lists are equal |
| **Two random nodes agree on each item** | Chosen. One node changes nothing. Of f faulty nodes, two are drawn in about one poll of nine, and the next poll corrects it |

No list can move money: only a member's signature on the terms does.
