# The highest rate on separate machines

## Question

On one machine, four validators with four cores carry 500,000 trades/s, and the load generator is the [first suspect](cpu-per-trade.md#four-cores) beyond that. One machine cannot hold 100 such validators.
Do 100 four-core validators in four regions carry 600,000 two-sided trades/s at a p99 of 1.5 s, which is over twice Raptr's published rate, and if not, what limits them?
