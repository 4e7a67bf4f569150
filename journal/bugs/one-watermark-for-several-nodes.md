# Several nodes could share one watermark

**Found** by a model that read the code. Nothing refused one `epoch_floor_file` for all nodes of a host. Each node then replaced the file with its own content, so a producer erased a validator's last vote, and a rollback did not show.

**Fix.** A node with a configured path or a symbolic link records its name and chain in `PATH.owner`, and `init`, `run` and `restore` refuse the file of another. The default path needs no owner, because it derives from the key file.
A field in the watermark itself was rejected, because the previous release must still read that file.

A tester (a model) then showed that `upgrade stage` accepted such a configuration, so one node of each host exited at the switch and the chain halted. `run --check` now claims the file too, which fails the staging.

**Cost.** Of the nodes that share a path today, only the first starts.

**Test.** `watermark_of_another_node_is_refused`.
