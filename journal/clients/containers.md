# Process 1, and volumes of another user

## Process 1

The kernel discards a signal for which process 1 has no handler, so `feed --follow`, `open-items --follow` and `status --wait-s` ignored SIGTERM in a container.
Every command except `run` now installs a handler that exits with 128 plus the signal's number, but only as process 1. Elsewhere it would change death by a signal into an
exit status, after which a shell's loop continues on Ctrl-C. Raising the signal again from the handler is no option, because the kernel discards that too.

## Volumes

A node sets its data directory to mode 0700, which only the owner may do, and a failure was fatal. Container platforms provide volumes that root owns, with mode 0777 or 2775.

| Option | Verdict |
|---|---|
| A warning alone | Rejected: every user could read all trades |
| An error that suggests a subdirectory | Rejected: the default mount would still fail |
| A mode at each of the ten places that create a file | Rejected: the next place would miss it |
| Clear the bits for other users in the umask, and on the directory's existing entries | Chosen |

Seven nodes then ran as process 1 and user 54321, with a read-only root and such volumes. They needed `epoch_floor_file` on a volume, as the node's error says, because its
default is beside the key file. `account`, `feed`, `open-items`, `statement` and `status` worked in the same setting, with a warning about the trust file.
