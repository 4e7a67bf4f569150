# Changes that wait for their nodes

## Problem

A change of the nodes ended its epoch in the block that executed it. Only the producer that received the transaction checked, with an unauthenticated query, that the new nodes ran.
Three things followed, each shown by a test:

- A Byzantine producer that held the signed file could halt the chain with a change to nodes that did not exist.
- The query tested the watermark's directory with `access(W_OK)`, which succeeds on a full disk. Over f such validators passed, and then withheld their keys.
- New nodes began to download the chain only after the change, so the chain paused until a quorum of them had caught up.

## Decision

From rules version 4, `change_nodes` only stores a pending change. The nodes of the next epoch sign their readiness, and an unsigned `activate_change` with those signatures ends the epoch.
Only the chosen options were built. The rejected ones were reasoned about.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the pending change lives | In the hidden part of the state | As a setting in the directory, which snapshots and events already carry: every client decodes the settings, and older ones would fail for as long as a change is pending. Outside the ledger: nothing could cancel it, and restarted members would forget their learners |
| What proves that a node has caught up | The slot of its latest final block, at most 10 s old | A separate flag from the protocol: the age implies it. A block id: the ledger has no history against which to check one |
| Who must sign | Every added or rekeyed node, a quorum and a producer, apart from `absent_nodes` | Only a quorum: adding a fifth validator would activate before it runs, and an archive would be replaced before its successor holds the history |
| An activation that fails its check | The block is invalid | An outcome: each would leave a permanent record that no operator has signed |
| The signature | Ed25519 under the next `network_key`, 75 bytes per node | One BLS aggregate: only validators have such keys, and all would have to sign one slot. The cost is that an activation fits in a batch only up to about 1,700 signers |
| Who signs, in the code | The driver, after each round of checks | The protocol, from a stored flag: a signature could then outlive the state of the disk that it attests |
| The next machine of a member | An alias of its index, like the previous machine of a moved node | Identifying every connection by its key: it would have changed every table of peers |

## What the first design missed

- **Signatures do not prove addresses.** The deleted query had also caught a mistyped address, because the producer dialled it. A learner that dials out is ready whatever its address says, and wrong
  addresses for all producers would halt the chain. Each node now checks the new addresses that it will dial, with a query that only returns a name.
- **The only producer cannot hear its successor,** because two machines with one name have no link. A producer's signature therefore also goes through the dedicated leaders.
- **Requiring every rekeyed node broke a real use:** rekeying a node that is down because its key was stolen. Two tests and a scenario did that. `absent_nodes`, which releases needed anyway, covers it. So it does for
  an archive that is added while both old ones are dead, which can never catch up as a learner.
- **A former node could get blocks.** The protocol admits learners by name, and a member with a gap in its log keeps a link to the removed machine of that name. That link is now dropped while the change is pending.
- **The first model had 45,703,010 states** and took 282 s on two cores, because it tracked both changes for each validator. By symmetry only one needs to activate: 46,129 states, 0.2 s, and all six mutations still fail.

## Not built

The validators of the old epoch still erase their keys once the proof is durable, and cannot undo a change whose quorum fails within the seconds before its first block. That needs a restore which keeps the
last block but not its change, and removed nodes would have to learn that the next epoch has a final block. The window has shrunk from the 72 h of a signed file to 10 s.

## Cost

On a devnet of 4 validators, 3 producers and 2 leaders on two shared cores, `devnet change` that rekeys eight or nine nodes took 0.83 and 0.99 s, one run each. The change needs two blocks instead of one.
In the simulator, adding three validators to four misses no slot, also when they load a snapshot.
