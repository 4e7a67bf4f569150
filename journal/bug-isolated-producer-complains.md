# A producer that had been cut off ended a healthy term

**Found** by `partition-minority` with 100 validators on 12 cores, which missed four slots after the heal.

**Cause.** The isolated producers kept their connections and knew of no later block, so they counted as connected and caught up, and complained after 7 s. The heal delivered those complaints.
The validators had seen no block of theirs for 12 s and accepted them. The next standbys were the same producers, which were still catching up, so seven more terms followed.

**Fix.** A producer's 7 s restart while it has seen no final block for 5 s, when it also refuses writes. Within the fault model no gap is that long, so a faulty leader cannot use one to suppress a complaint.

**Limits.** With a `network_delay_ms` over about 70, writes are refused only after the 7 s. A producer that receives but cannot send still complains, and its standby is then up to date.

**Cost.** After a stall of over 5 s, a producer that the leader omits waits its 7 s again before it complains.

**Test.** `producer_that_was_cut_off_does_not_end_the_term_of_a_healthy_leader` fails without the fix.
