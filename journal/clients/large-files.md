# Submitting a million rows

## Problem

`submit` took 17 s and 995 MB for 1,000,000 rows. With the lookup of reused ids it took 22 s. The aim was 6 s in 256 MiB.

All runs here submit a file of 104 MB with random UUIDs and 40 members as the agent, with `--receipt-file`, to a devnet of four validators, three producers and two archives.
They shared six cores of a busy machine, without link-time optimization, so the CPU times say more than the wall times. Each is a single run.

| Build | `--dry-run` | Wall time | CPU time | Peak memory |
|---|---|---|---|---|
| Before | 6.7 s, 950 MB | 20.2 s | 17.2 s | 1,165 MB |
| Packed rows, window of 100,000 | 3.8 s, 249 MB | 12.7 s | 6.4 s | 406 MB |
| Window of 150,000, which we kept | 4.2 s, 265 MB | 13.2 s | 7.4 s | 470 MB |
| Window of 250,000 | 3.4 s, 249 MB | 11.3 s | 7.0 s | 557 MB |

The first and third runs were under `perf`. `--dry-run` also prints every trade as JSON, and does not use the window.

## What the profile showed

We expected the receipts to dominate. They did not appear among the first 30 symbols.

- A quarter of the samples hashed trades with SipHash. Five maps were keyed by the trade: for repeated identities, repeated rows, refused rows, the member's own rows and the final counts.
- 12% sorted the trades by their parties for the lookup, comparing 29-byte names through pointers.
- The reader kept eight boxed cells per row beside two copies of the text.

## Changes

- The reader keeps 16 bytes per row, and reads the cells a second time from the text. It samples the decimal mark and the date order in its first pass.
- `TradeList` packs a trade into 40 bytes and its id, and has the only table of identities. Everything else goes by index.
- The lookup groups 50,000 trades at a time in a hash map. `ResultFinder` remembers failed nodes between the parts. Without it, a dead archive would cost its grace period of 3 s twenty times.
- At most 150,000 trades are unexecuted at a time. Pending trades do not count, or two parties with files in different orders would wait for each other.
  At first resubmissions counted until their original results had arrived. A tester (a model) made those unreadable, and the new rows behind them were never sent.

## What remains

Both aims are missed. A trade in flight costs about 1 kB in the client, and a window turns over once in one or two blocks. So 6 s needs about 350,000 trades in flight, and 256 MiB
allows about 100,000. The library would have to hold packed batches in place of one entry per trade. The lookup's requests also still run one after another.

`account` for 9,000 members needed no work. Since it reads all accounts at one height, it takes 0.2 s instead of 15 s.

A later run of 17.6 s on four busy cores, with one validator, spent 4.5 s on reading the file, 2.5 s on the lookup and 10 s on sending. The chain needs three blocks to grow from `base_block_size`
to the window, so even a free reader and lookup would miss 6 s.
