# A cancelled trade read as `settled`

Testers (models) found four places that still assumed that a final result never changes.

| Where | Trigger | Cause | Fix |
|---|---|---|---|
| `trade` and `find_trade` | The member and its own validator are cut off | The absence of a cancellation was proven at that validator's height | Every read of cancellations needs the current height, like a read of an account |
| A resubmission | It is made while the feed catches up | A block from before the call resolved it | A settlement that resolves an unexecuted submission goes through the fetch of original results, which reads cancellations at a refreshed height |
| The gateway's API | A request arrives during a lost link | A result above the gateway's verified height counted as newer than the request | It compares with an upper bound of the chain's height |
| An agent's tables | The agent is revoked and authorised again | The principals came from a cached directory | The agent's own book shows whether a page has any cancellation, and then the directory is read again |

**The gateway's bound.** Reading the cancellations for every result would add a request to the network to each of 3,000 answers per second. A slot has at most one block, so the verified
height plus the slots since that block bounds the chain's height without a request. A new trade settles in a later slot, and so usually above the bound. Storing each result's block time would have needed a migration of the outbox.

**Cost.** A gateway scans `results` once per connection for a trade of other parties, which spares the other members a read of their book per block. In a stall, `trade` needs `--min-height` for a settled trade. `without_a_quorum_only_a_reader_with_a_height_reads_current_state` asserted the old answer, and now requires the failure.

**Tests.** That one, `request_during_a_lost_link_gets_the_cancellation_that_preceded_it` and `agent_that_is_authorised_again_learns_of_a_cancellation`.
