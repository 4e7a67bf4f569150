# Changing zones, limits, the quota and the network delay

## Problem

These values were part of the chain id. Making them changeable had to leave stored roots alone, and clients of release 0.1.0 had to keep
settling. Those clients decode the directory and epoch proofs strictly. The options were compared by argument.

## Where the settings are committed

| Option | Verdict |
|---|---|
| In the directory, as the operators and auditors [first were](governance.md) | A released client reads the directory before it submits, so the first change of any setting stopped it |
| **Under `private_digest`, which that client treats as opaque** | Chosen. The response has a further field, which it ignores |
| The same, but only once a setting differs from genesis | A node could then omit the field, and a current client could not tell. So every version 2 state commits to the list, even if it is empty |

## The network delay

| Option | Verdict |
|---|---|
| A field of the node change, taking effect with an epoch | Every later receipt carries that epoch's proof, which a released client or `verify` would refuse for ever |
| **A setting that each node adopts with the published block** | Chosen. Only liveness depends on the delay, and nodes at one final height agree on it |

## Lowering a limit

Clients check a trade once and resend its batch unchanged, and a resubmission must return the original result. If the current limit decided
a batch's validity, one trade would block up to 999 others, and neither a resubmission nor a withdrawal would execute. Validity therefore uses the
greatest limit so far, and the current one gives the outcome `outside_limits`. A zone is suspended instead of removed, because positions name it by index.
