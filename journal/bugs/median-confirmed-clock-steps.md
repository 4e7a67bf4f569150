# The median confirmed too few steps of the clock, and too many

**Found** by a tester (a model), in [the fix for a step of all clocks](clock-step-halts-chain.md), before its release.

- Four of seven validators started 10 s behind, and their clocks were then corrected. They held the median at their old time, the other three refused those blocks, and only fallback blocks became final until an operator acted.
- During a wrong step of all clocks, the leader, the producers and one validator restarted while five validators were paused. The median of the two clocks that answered confirmed the step, and each returning validator followed.

**Cause.** A node followed a step that agreed with the median of the validators that answered. Over half is less than a quorum, and half of those that answer may be one.

**Fix.** A step needs f + 1 validators at that time, however many answer. Heartbeats of leaders and producers carry the latest time that so many have reached.

**Tests.** `an_offset_is_reached_only_by_enough_clocks_however_few_answer`, and `chain_follows_a_step_of_all_clocks_only_once_it_is_confirmed`, in which two of four validators now suffice.
