# 2,000 members on separate machines, after the fix of the stall

## Question

At 100,000 trades/s, [two of three runs](bare-quorum.md#the-two-stalls) stalled after 33 validators were killed. The simulator reproduces that with a model of one slow core, and shows a fix. One machine cannot run 100 validators at that rate.
Do real machines still stall, what is p99 after the kills, and what does a step from 40,000 to 100,000 trades/s cost? What are the figures of the final build?
