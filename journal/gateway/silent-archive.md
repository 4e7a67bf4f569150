# A silent archive and the gateway's latency

A [budget per node](../clients/slow-and-lying-record-nodes.md) has since replaced the probe.

## Problem

The gateway checks each trade for a reused id before it sends it, and waits for two archives, so that one faulty archive cannot hide an earlier result. Each check started without a memory of the last one.
With one of two archives paused, every trade therefore waited for the grace period of 3 s.

## Options

| Option | Result |
|---|---|
| Remember the silent archive for ever, as `submit` does for one file | A check ends at the first answer, so the slower archive never counts again, and the faster one alone could hide a result |
| Forget it after 30 s | A tenth of the trades still wait, so p99 stays |
| **Probe its status in the background, and wait for it again once it answers** | Only the first check of an outage waits. An archive that answers its status and never a lookup still delays each check |

## Measurement

Twelve trades went through one gateway, one after another, on a devnet with four validators and two archives. One archive was paused before the third and resumed before the tenth. Each build ran once.

| Build | Seconds for each trade |
|---|---|
| Before | 0.4, 0.5, then seven times 3.5, then three times 0.5 |
| After | 0.5, 0.5, 3.5, then nine times 0.5 |
