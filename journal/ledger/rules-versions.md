# Changing a rule without changing stored blocks

## Problem

Several rules of release 0.1.0 lose a member's money ([corrections](corrections.md)), but its stored blocks must replay to the same
outcomes and roots. Released clients decode headers strictly, so a header cannot gain a field, and an operator must not have to
remember an activation step.

## Options

These were compared by argument, not by measurement.

| Option | Why not, or its cost |
|---|---|
| A header field, or a bit of `attempt` | The first changes block ids and receipts. The second takes a field that consensus owns |
| A height in the configuration, or an operators' transaction | Someone must remember it, and the old rules apply until then |
| A field in the genesis file | It says nothing about existing chains, and released clients refuse unknown fields |
| A marker batch in the activating block | Every part that streams, compacts or counts batches needs a special case |
| The block commits to the version of its child | One execution per block, but height 1 of a new chain has the old rules |
| **The state commits to the block's own version** | Chosen. The activating block, and an invalid block before it, execute twice |

The version is in the private digest, which clients treat as opaque. A node tries the parent's version first, so old history and all
blocks after the activation execute once. A faulty producer can build under the old version only until the first block of an honest
one. Validators accept such a block, because one may have been certified just before the upgrade.
