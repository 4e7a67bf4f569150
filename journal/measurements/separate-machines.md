# The capacity work on separate machines

## Question

On one machine, 100 validators at 30,000 trades/s or more are bound by the CPU that they share. It therefore cannot show whether drafts, the cheaper members, the pacing and the
new catch-up help, and one run there suggested that the single flush per block hurts between regions. With the machines of [the earlier run](where-the-time-goes.md), what is p99 now at 40,000
trades/s among 2,000 members, do 100,000 still collapse, and does a region catch up under load?
