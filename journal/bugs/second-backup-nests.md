# The manual's backup command kept the first backup

**Found** by a tester (a model), who ran the manual's commands twice and then restored the network. All trades since the first backup were lost.

**Cause.** `cp -a SOURCE DESTINATION` copies into `DESTINATION/SOURCE` once the destination exists.

**Fix.** The command uses `-T` and a dated destination, and the manual gives the commands of a restore.

**Cost.** Each backup is a separate copy, so the operator must delete old ones.

**Test.** `backup_and_restore_commands_of_the_manual_can_be_repeated` runs them.
