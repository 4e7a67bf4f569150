# The cost of verification in the Python client

## Problem

The client reads the feed as JSON pages, so it needs encoders and no binary decoder. The binary stream was only reasoned
about: it would need a second parser, in Python rather than in the C code of `json`. The client is bound by one core, and at
120,000 trades a resubmission took up to 23 s.

All figures are from `python clients/python/tests/measure_client.py TRADE_COUNT` on an AMD EPYC with 32 vCPU, ext4 on a
virtual disk, at load averages of 20 to 90. The old and new versions alternated. Unchanged steps varied by up to 60%.

## Changes

**Cache verified proofs by their JSON text.** The first version cached only the pairing, on the guess that it was the whole
cost. The profile showed that validating and hashing the finality proof for each receipt, and `copy.deepcopy` of it, were the
two largest items. The key is text because Python's `1 == 1.0 == True` would let a malformed proof hit the cache.

| 12,000 trades | Before | After |
|---|---|---|
| `verify_receipt` | 2.87, 2.66, 2.41 s | 1.15, 1.45, 1.31 s |
| `create_receipt` | 0.94, 0.97, 0.89 s | 0.61, 0.56, 0.72 s |

**Reuse the submitted `Trade` and its digest** when a result has the same JSON. A resubmission sees each trade twice: as a
`duplicate` leaf, and as the original result.

| 120,000 trades | Before | After |
|---|---|---|
| `submit` | 12.7, 13.2, 9.8 s | 10.4, 8.1, 5.0 s |
| `submit` again | 14.6, 16.2, 16.3 s | 12.5, 11.3 s, and a run that was interrupted |

Three later runs of the new version alone took 13.7, 16.3 and 10.0 s for the resubmission, so that gain is within the noise.

## What remains

A resubmission is still the slowest step, because it verifies two Merkle proofs per trade in the interpreter. The cyclic
garbage collector took a quarter of the CPU time at 20,000 trades. A library should not change its process-wide thresholds.
