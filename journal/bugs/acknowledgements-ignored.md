# The only honest producer's stream stopped

**Found** by a tester (a model). With two censoring producers that did not talk to the honest one, about 300 of 30,000 trades settled.

**Cause.** A producer read only the first two positions of an acknowledgement per stream that it knew. Its own came later, so its window never
advanced.

**Fix.** The limit applies after the unknown streams are filtered out.

**Cost.** One map lookup per position of a message that is already decoded.

**Test.** `trades_settle_through_the_only_honest_producer_although_no_other_talks_to_it` leaves 29,640 trades unsettled without the fix.
