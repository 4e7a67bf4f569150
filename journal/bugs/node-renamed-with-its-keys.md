# A node that was renamed with its keys could not take part

Found by reading, by a model. The ledger accepted a change that removed a node and gave its keys to another name. Peers then took the key for the removed node's if that had the greater index, and dropped its votes.
With a key of the genesis file, the renamed node refuses to start.

**Fix.** From rules version 3 no change gives a node the key of another. For earlier changes, a member's key never identifies a former node.

**Cost.** From rules version 3, a node that gets another name needs new keys.

**Tests.** `change_cannot_give_a_node_the_keys_of_another` and `member_with_the_keys_of_a_former_node_connects_under_its_own_name` failed before the fix.
