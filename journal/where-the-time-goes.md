# Where the time goes

## Question

On 32 cores, 100 validators and 2,000 members cannot carry even 15,000 trades/s, so that machine cannot show the main job at full size.
With a machine per node, which phase of a trade's latency grows between 3,000 and 40,000 trades/s, and is it computing, sending, the disk or a tail?
