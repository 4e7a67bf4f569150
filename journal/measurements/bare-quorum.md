# Where the time goes after f failures

## Question

After 33 of 100 validators are killed, p99 at 40,000 trades/s rises from 1.0 s to between 1.1 and 2.9 s. Every vote is then needed. Which validator votes last in each block, and what has it waited for:
its processor, a relay, a repair or a retransmission? One machine cannot say, because its validators share their cores.
