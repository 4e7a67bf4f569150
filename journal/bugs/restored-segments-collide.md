# Segments of a backup stopped a node whose disk had been replaced

A tester (a model) followed the runbook for missing blocks, and copied `.log` files into a directory that had been emptied since the backup. The node refused it, because each log numbers its segments from 1.

The runbook was wrong for that case. It and the error now say to restore the whole backup. Importing the blocks of a second log was not tried. The cost is a catch-up from the backup's height.

`directory_that_mixes_two_logs_is_refused` tests the refusal.
