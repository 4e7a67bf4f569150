# A step of the system clock

## Problem

A block's time never goes back. When all clocks were three days ahead for 20 s, [the chain took that time](../bugs/clock-step-halts-chain.md). Validators check a block's time against their own clocks, which does not help
if one time server misleads them all.

## Options

None of the rejected options was built.

| Option | Verdict |
|---|---|
| Limit how far a block's time may advance | It changes the rules, and after a real outage the chain must skip to the present before any gate is judged |
| Stop voting after a step | The chain halts until an operator acts, although the node still knows the time |
| Keep counting from the earlier time, with `CLOCK_BOOTTIME` | Chosen. Trades keep settling |

Every role does so, because a leader's first round and a producer's slot also come from the clock. Heartbeats carry the same time, so a step does not reach the other nodes.

## When a node follows the step

- **The clock agrees with the latest final block.** That block has a quorum's check of its time, so a validator whose slow clock is corrected rejoins.
- **The clock agrees with the time that f + 1 validators have reached.** If the slow clocks have stalled the chain, there is no recent block. With f or fewer at the new time, the others are a quorum that can keep the old one.
  [The median was wrong](../bugs/median-confirmed-clock-steps.md) for this. Leaders and producers report that time, and could lie, but only to confirm a step that the node's own clock has made.
- **SIGUSR1.** All clocks may have been slow, or all virtual machines paused. A restart also confirms a step, but costs a vote meanwhile.

A step back is followed at once, and moves the reference only once the chain agrees, so clocks that were all set back may return. A step of up to 2 s is followed, because its correction stalls the chain for under 5 s.

## Cost and limits

- A true step of all clocks needs an operator. Until then the chain's time is behind, so gates close late, and `status` fails.
- If a quorum has stepped and one of its validators fails, neither time has a quorum until an operator confirms the step. The f others could be lying.
- A node that starts cannot tell a wrong clock from an outage. Neither can a node that switches its release during the step.
- Repeated steps of under 2 s add up, and a clock that drifts is not detected, because both clocks share its frequency.
