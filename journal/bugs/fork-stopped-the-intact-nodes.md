# After a fork from disk images, the nodes with the true blocks exited

**Found** by a tester (a model). Three of four validators started from earlier images, and the fourth and both archives 10 s later on intact disks. Those three exited, with the advice to move their data aside.
The rolled-back branch continued, and settled a trade again at another price.

**Cause.** Nodes resolved a fork by themselves: the branch with the later slot won, which is always the rolled-back one. That rule [dates from a time](forked-node-keeps-serving.md) when starting from backups was the way to restore a network.
Since restores have certificates, two branches of one epoch are always an accident.

**Fix.** A node with certificates of both branches forms a `ForkProof`, stores it and sends it to its peers. Every node halts in place and reports `forked`, until its epoch ends. `deploy` also requires a volume for the watermarks.

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| Which branch continues | Neither | The earlier one. Both may hold trades with receipts |
| How a node stops | It keeps running, and stores the proof | An exit. The proof would not reach a peer that starts later, and the rolled-back quorum would resume after a restart |
| Which keys count | Those of the node's current epoch | Any. Keys that leak after their retirement could then halt the chain for ever |
| A halted node gets the proof that ends its epoch | It follows it | Only a restore's. Retired keys could then halt each emptied node for good. For the same reason the conflicting certificate never replaces the node's own |
| A branch that has outgrown the other | The finality proof of the child with another parent | Heights and slots alone, which do not exclude each other there |

**What remains.** If the rolled-back branch changes the nodes before an intact node returns, that node's evidence is under retired keys. It exits and keeps its data, and its error now names the restore.
The other nodes cannot tell that evidence from a forgery with leaked keys.

**Cost.** Availability: one node with an old branch of the current epoch stops the network until a restore. The protocol has one more message, and the data directory of a halted node one more file. Each new certificate is compared with two held ones, without a further signature check.

**Tests.** `tests::forks::` in `hinterland-consensus`, `fork_halts_both_branches_…` in the end-to-end tests, and the mutations `fork-proof-of-earlier-view` and `unverified-fork-proof`. The simulator fails if any node halts within the fault model.
`spec/` does not model what follows a fork. Five tests asserted that the intact node exits or that the later branch continues, and now assert that both branches halt.

A tester (a model) then noted that `deploy` ignored a new `watermark_root` for existing hosts. It now updates their configurations and units, and prints the steps (`deploy_applies_a_new_watermark_root_to_the_existing_hosts`).
