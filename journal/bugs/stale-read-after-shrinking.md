# A first read could precede the start of its epoch

A model found it by reading, and tests with mocked nodes showed it in both libraries. Seven of ten validators finalize a change to four.
The other three lag, and are a quorum of the new epoch. A reader that knew this epoch took their height for the current one.

**Cause.** Two quorums share an honest validator only within one epoch.

**Fix.** The height is at least that of the epoch's start block. Ignoring statuses of an earlier epoch was rejected: older nodes report
no epoch, and a lagging validator does show that it has voted on no later block.

**Cost.** The read fails until a current node has that block.

**Tests.** `validators_that_lack_the_start_of_their_epoch_do_not_give_the_current_height`, in both libraries.
