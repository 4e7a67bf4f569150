# Switching releases without a maintenance window

## Problem

Every release so far changed the protocol version, so all nodes had to restart together. Restarted one by one, the last upgrade stalled the chain for 14 s. Producers also built under their
binary's latest rules as soon as they started, and validators found a block's version by executing it under each one.

## Decision

A release is a [pending change](pending-changes.md) that names a rules version and a protocol version, and needs every node. At the end of its epoch each node executes a staged binary.
Only the chosen options were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How versions coexist | They do not. Only the exchange of epoch proofs is common | A negotiated protocol: every release would carry and test two of them |
| What the operators sign | The two version numbers | The binary's hash: hosts build for different processors, and a corrected binary would need new signatures while the chain is down |
| How the process ends | `exec` from the protocol's thread, without a shutdown | Joining the threads first: a node already survives a kill at any time. Another thread would pass its lowered priority on |
| When the checkpoint is written | At the last block of the old release | Periodically while the release is pending: that can last days, and up to one period would be replayed |
| A node without the binary | Keeps running without its keys, so it still follows and serves epoch proofs | A separate waiting loop: it would need its own polling and storage of proofs |
| The way back | A restore continues under the release of its start block | A release field in the certificate: the start block already decides it |
| The second build for tests | A feature of the types crate, built by the test into the same build directory (62 s without LTO) | Patching bytes of a copy: the old binary would then contain the new rules. Another target directory: it rebuilds every dependency |

A validator that has only switched skips the 750 ms for which a starting one waits for epoch proofs, because it has been connected all along.

## Measurements

32 vCPU of an AMD EPYC, a release build without LTO, the emulated `ordinary` network, 7 producers and 3 leaders:

```
hinterland-scenarios measure --network ordinary --validators N --event 14:release:NEXT -- --rate 30000 --duration-s 25 --warm-up-s 4
```

| Validators | Longest gap that clients saw | Missed slots | Longest wait of a trade | p99 in the seconds before | Trades without a result |
|---|---|---|---|---|---|
| 31, two runs | 1.16, 1.14 s | 0, 0 | 3.9, 5.9 s | 0.8 s | 0 of 750,000 |
| 100, three runs | 3.17, 2.96, 3.05 s | 11, 8, 4 | 15.7, 14.0, 13.9 s | 1.1 to 6.3 s | 0 of 750,000 |
| 100, no switch, first run on the machine | 1.63 s | 9 | 19.9 s | 7 to 20 s | 0 of 750,000 |

The aim was 3 s, which two of the three runs with 100 validators miss. That machine was already short of processor time before the switch, and then 110 processes restart on it at once. The median validator's
times from the first node's decision to switch show this:

| Validators | The new binary runs | Its ledger is loaded | It has recovered |
|---|---|---|---|
| 31 | 0.31 s | 0.53 s | 1.0 s |
| 100 | 0.73 to 0.91 s | 1.3 to 1.5 s | 2.3 to 2.6 s |

With one node of each role on two shared cores, after 40 s at 30,000 trades/s, the gap was 0.93 s. Separate machines, 2,000 members and a long history have not been measured.

Trades wait 3 to 5 s longer than the gap. Every producer loses its accepted batches at once, and clients resend after 2 s and with a reduced window, which is the likely cause. It has not been profiled.
Passing the queue to the next process would need a format that both releases share.

## What a tester found

- `upgrade status` exited 0 once a release had expired or been replaced, because it did not know which release was expected. The guide's next step then disconnected each node. It now takes the release, and
  otherwise expects the one that it has seen pending, or the latest that any node has staged.
- A node with blocks of a release that a restore had abandoned could not start: the old binary refused its data, and the epoch no longer named the new one. The staged binary now sets those blocks aside, and executes the installed one.
- Releases make epochs common, so the answer to a waiting batch first carried its epoch proofs only once, for every caller. Programs that store each receipt then silently got receipts that do not verify.
  Only a request with `first_epoch` gets the short form now.
