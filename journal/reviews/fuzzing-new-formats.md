# Fuzzing the formats that are new since `d178784`

Of the parsers and wire formats that were added after `d178784`, only the column encoding had a fuzz target of its own. Seven new targets and more seeds now cover the others. **No run found a crash or a wrong answer in the product.**
The runs were short, so they rule out only shallow defects.

## Runs

Each target ran in one process, two at a time, on two shared vCPUs of an AMD EPYC whose load average was about 30. The tools were `rustc` 1.97.0-nightly and `cargo-fuzz` 0.13.2. The code was that of `6903ea31` to `5ee5662c`.

```sh
cd fuzz && cargo run --example write_seeds
cargo +nightly fuzz build --sanitizer none -a --codegen-units 16
target/x86_64-unknown-linux-gnu/release/TARGET corpus/TARGET -max_total_time=SECONDS -timeout=20 -malloc_limit_mb=64
```

| Format | Target | Seconds | Inputs | Edges |
|---|---|---|---|---|
| Restore certificates, reports, plans and signatures | `restore_files` (new) | 75 | 1,159,420 | 7,992 |
| Trust files, and certificates to import | `trust_file` (new) | 75 | 580,247 | 3,172 |
| Clearing actions and readiness, in Borsh and JSON, executed and replayed | `ledger_actions` (new) | 75 | 24,032 | 9,960 |
| camt files, and tables of payments, transfers and bank details | `bank_files` (new) | 75 | 8,868 | 4,021 |
| Trade files, which are also the gateway's CSV bodies | `trade_file` (new) | 75 | 24,529 | 2,941 |
| The gateway's requests | `gateway_requests` (new) | 120 | 11,209 | 40,827 |
| The object store's manifests and packs | `object_reader` (new) | 75 + 60 | 6,223 + 6,163 | 4,866 |
| Relayed heartbeats, readiness messages, drafts and restore proofs as frames | `wire_decoder` (new seeds, and a check of heartbeats) | 75 + 60 | 4,578,978 + 5,829,018 | 4,179 |
| Drafts, as a node handles them | `data_path` (new seeds) | 75 | 92,323 | 5,907 |
| Column encoding | `column_decoder` | 75 | 2,321,125 | 1,740 |
| The log | `log_reader` | 60 | 72,562 | 2,179 |
| The nodes' HTTP routes | `http_parameters` | 60 | 74,784 | 20,690 |
| Receipts and feed frames | `receipt_verifier` | 60 | 3,230,175 | 8,805 |

`bank_files` also read an XML file with 100,000 nested elements, which mutation would not produce. It did not crash.

## What the targets do not reach

- `object_reader` edits a store of three packs. A digest precedes every parser there, so it tests the handling of damage, and no parser sees an edited body. Its store has no checkpoints, identities, member index or pages of the tree.
- Signed manifests, tagged acknowledgements and their bundles have no seeds. The decoder sees them by mutation, but no input passes their signatures or tags.
- `wire_decoder` decodes a heartbeat and verifies its signature. No target delivers heartbeats or readiness messages to a node. The simulator's faulty peer is the test for that.
- `gateway_requests` abandons a request after 20 ms, so it misses a status 500 that comes later. A panic still ends the run. It uses SQLite only.
- `bank_files`, `gateway_requests` and `object_reader` take about 100 inputs a second, and `ledger_actions` and `trade_file` about 300. They were still finding new edges, and deserve hours.

## What failed

- The gateway's target first had one mock node behind all endpoints, as `http_parameters` has. The gateway did not finish its start within 20 s. With the client's cluster of mock nodes it does.
- That target then panicked in `block_in_place`, because it had a single-threaded runtime. The `gateway` command has a multi-threaded one, so the target was wrong.
- The seeds of `wire_decoder` were named by message kind and length. A draft has the length of its manifest, so the manifest overwrote the draft's seed. The second run has that seed.
