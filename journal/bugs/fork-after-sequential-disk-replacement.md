# Replacing two disks in turn forked the chain

A tester (a model) replaced the disks of two of four validators, the second once the first was `active`, as the manual says. With partitions around the
first replacement, two blocks became final at one height.

The first validator had sent a commit vote before it lost its disk, and recovered from validators that had not seen the certificate. Its old vote then finalized the
block. The fault model counts such a validator as faulty until a later block is final, but it reported `active` as soon as it had recovered.

A validator now reports `stalled` after each start, until a finalizing certificate is justified above the view that recovery found and one more block is final. It votes
and answers reads meanwhile, but `status` and `/health/ready` fail. The model in `spec/` has the rule, and forks in 11 steps if one certificate suffices.
Requiring n − f statuses of other validators was not tried, because a bare quorum could then not resume after one of its members had lost its disk.

Cost: a validator is `active` about two blocks later after any start, because it cannot tell an old disk from a current one.

Test: `wiped_validator_is_not_active_while_its_lost_vote_can_finalize_a_block`, which forks with the mutation `active-on-recovery`.
