# 1,000 validators on 50 machines

## Question

The simulator counts messages, and has no cost for a packet or a system call. With rows, collectors and relayed heartbeats, how many TCP segments does a producer send with
1,000 validators, what is p99 at 3,000 and 40,000 trades/s, and how long is the gap when the leader's region is lost and returns? One machine cannot run that many nodes at δ = 50 ms.

The first cluster left a second question: is the miss at 40,000 trades/s only the 25 validators that share eight cores? Ten per machine would show that.
