# A producer that had been cut off ended a healthy term

**Found** by `partition-minority` with 100 validators on 12 cores, which missed four slots after the heal.

**Cause.** The isolated producers kept their connections and knew of no later block, so they counted as connected and caught up, and complained after 7 s. The heal delivered those complaints.
The validators had seen no block of theirs for 12 s and accepted them. The next standbys were the same producers, which were still catching up, so seven more terms followed.

**Fix.** A producer's 7 s restart while it has seen no final block for 5 s. The first version used the time after which it refuses writes, which grows with `network_delay_ms`, and so had no effect from 80 ms on.
The limit now stays at 5 s, or twice the stall timeout if that is more.

**Can gaps suppress complaints for ever?** A model suspected so. They can, if gaps of over 5 s recur less than 2 s apart, but each is a stall, which ends the term as well. With nine leaders that omit the honest producer and
partitions of 5.2 s that are 1 s apart, the first trade settled after 83 s, with and without the fix. Where the only honest producer itself was cut off again and again, or the delay was 20 times δ, none settled in 600 s, also with and without it.

**Cost.** A complaint comes later after a gap. In 16 such schedules with and without the fix, the first trade differed in two: 68 s against 59 s, and 75 s against 69 s.

**Open.** With a `network_delay_ms` of 250 or more, twice the stall timeout reaches the 7 s, and the returning producer still ends a term. A lower limit would let a faulty leader suppress complaints without a stall, and longer
than 7 s would approach the lifetime of the batch that has to wait. A producer that receives but cannot send still complains, and its standby is then up to date.

**Tests.** `producer_that_was_cut_off_does_not_end_the_term_of_a_healthy_leader` fails without the fix, and with its first version. `censoring_leaders_lose_their_terms_although_long_gaps_suppress_every_complaint` shows the rotation.
`isolated_producer_ends_no_term_at_any_configured_network_delay` is expected to fail.
