# A change to nodes without a working quorum was accepted

Found by a tester (a model). A change rekeyed two of four validators whose `.next` files were absent, and the chain stopped. In another run
a removed validator was added again with its old keys, which it then erased.

**Cause.** Nothing compared a change with the running nodes, or with the keys of earlier epochs.

**Fix.** Before it accepts a change, a producer asks the peer address of every validator and producer of the new set whether it holds its
keys, and needs a quorum and one producer. It otherwise answers 503, not 400: the same file can still execute, so a definite refusal would
be false. From rules version 3 the ledger refuses a retired key.

The check ignored `api_url` (found by reading, by a model). A wrong one for the only producer was applied, and clients could then not even
send the correction. `transaction submit` now asks each new URL for its node's name first, since it has the clients' view and TLS roots.

**Cost.** The producers must reach every peer port, and `submit` names the missing nodes only at its timeout.

**What cannot be fixed.** A Byzantine producer that holds the signed file can skip the query, and a node can fail after it. The new epoch
then has over f validators down, so it stalls as P5 allows, and resumes when they run with their keys. Three designs were examined, and none was built:

| Design | Why it fails |
|---|---|
| The ledger checks that the nodes run | Replay must give the same outcome for ever. A statement of readiness that names a recent slot would stop an early execution, at the price of a new batch format with a quorum's signatures. Nodes could still fail after it, and starting them before the operators sign has the same effect |
| Validators query before they vote | They need not reach each other's ports, and the query can take 2 s. They would refuse honest blocks, which breaks P6 in plain use, and nodes could still fail after the vote |
| The old epoch resumes after a timeout | It cannot tell a dead successor from one beyond a partition, so the chain forks |

No design removes the stall. Take a run in which the new quorum answers every check, and another that differs only in that it crashes just before the last vote that finalizes the change. The old validators have the
same inputs in both, so the change is final in both, and in the second nobody may continue. A check only shortens the time in which a failure matters. A Byzantine producer cannot make that time long in plain use: `submit`
sends the file to no node until enough of the new `api_url`s answer, and the transaction expires. What it can skip is the check of the keys and peer ports, as for a missing `.next` file, and then
running those nodes with their keys resumes the chain without loss.

**The way out** is in [the manual](../../docs/guides/operators/change-the-nodes.md#if-the-chain-stalls-after-the-change). Validators dial the leaders and producers, so their keys vote from any address. With the keys lost, only a restore remains:
replacing the set outside the chain would let the operators alone finalize a second branch.

**Tests.** `change_to_a_failed_validator_completes…` and `change_to_a_validator_whose_keys_are_lost…` take the two ways out on real processes. `a_change_waits_until_a_quorum_and_a_producer_hold_their_new_keys`, `a_removed_node_returns_only_with_new_keys` and
`a_change_is_not_sent_while_no_producer_answers_at_its_api_url` failed before their fixes. `validators_refuse_a_change_whose_quorum…` is an expected failure.
