# A rekeyed network could not be restored onto new addresses

**Found** by a tester (a model). Every node was `isolated`, because a change of the nodes stores their addresses in its epoch proof, those prevail over the genesis file, and only a running chain can make another change.

**Fix.** `moved_nodes` in the genesis file replaces a node's stored addresses for the changes up to a given epoch. Nodes, commands, both libraries and the gateway all read that file, and the chain id omits the table.

| Option | Why not |
|---|---|
| Addresses in the restore certificate | A new format for every verifier, and a wrong address would need another restore |
| A table from each old address to its replacement | Built first. It also redirects later changes, so a node that takes another's old address is sent on again by the next rekeying |

**Cost.** A program of an earlier release refuses a genesis file with the table.

**Tests.** `rekeyed_network_is_restored_onto_other_addresses` and `moved_node_keeps_its_new_address_until_a_later_change_sets_another`.

The tester's script has to use the new setting:

```diff
--- a/open/operator/restore-onto-new-addresses-after-rekeying.py
+++ b/open/operator/restore-onto-new-addresses-after-rekeying.py
@@ -22,2 +22,3 @@
             state = state.replace(f'{previous_address}"', f'{address}"')
+        genesis.setdefault("moved_nodes", {})[name] = {"epoch": 1, "address": entry["address"], "api_url": entry["api_url"]}
         config_file.write_text(config)
```
