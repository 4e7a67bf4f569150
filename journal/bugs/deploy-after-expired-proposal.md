# `deploy` could not replace an expired proposal

Found by reading, by a model. After 30 days a rerun said that the output had every host, so the new host could join only through a proposal written by hand.

**Fix.** `deploy` cannot know offline whether the proposal executed. If `--epoch` says that its epoch is still current, it is renewed, together with any further hosts.

**Cost.** None in speed or format. The operator must pass `--epoch`, and rename the file if another change has executed.

**Test.** `deploy_renews_an_expired_proposal_of_the_given_epoch` failed before the fix.

A tester (a model) then let another change execute first, which left no way to renew the proposal. `deploy` still cannot know which one executed, so the operator says so by renaming the file to the current epoch.
The same test covers that, and failed before.
