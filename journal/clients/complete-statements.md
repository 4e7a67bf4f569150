# Statements prove that they are complete

**Problem.** A proof of each trade shows that none is false, and not that none is missing. Positions catch an omission only if the energy does not cancel and
the day is under 7 days old. The [first fix](../bugs/statement-omission.md) had other nodes confirm the number of trades. Once the validators had pruned the day, that
left the word of the archives, and `statement_has_the_trades_that_all_archives_omit` was expected to fail. The same archives could deny a settled trade to `trade`.

**Decision.** Rules version 4 keeps one hash chain per member and UTC delivery day. The client proves the member's current heads from any node, downloads plain
trades from one node, and recomputes the heads. It writes nothing before they match, and after a mismatch it discards that node's trades and asks the next.
`trade --day` is the same read with a filter, followed by the receipt of the block that the chain names. `format=count`, `format=proven` and the check against
positions are deleted.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| A statement at an earlier height | Verify the chain up to the current head, and drop later trades. Each link hashes its height | Nodes keep only the latest state, so they cannot prove an earlier head. The cost is that a lost block above `--height` also fails the statement |
| What a head holds | The hash, the number of trades, and the first and last height | With the hash alone, a lying node could send trades for ever, and an honest one would search nine days of headers, some of them pruned |
| Transport | Pages of at most 20,000 trades, whose cursor can be inside a block | A stream saves round trips, but the Python client has only bounded JSON requests. Pages that end at a block would have a limit of a million trades |
| Failover | One node per attempt | With pages from several nodes, a mismatch does not show which one lied |
| Unverified trades | In a binary buffer, in memory up to 256 MiB and then in a file | The command used to write the text to a temporary file, which needed a writable directory even for ten trades. Memory alone would take 7 GB for a member with 100 million trades a day (estimated). Downloading twice doubles the load on archives |
| A day that opened before the upgrade | The feed below the first block of version 4, and the heads from there | Reading the whole day from the feed would be as safe, but longer |
| A lookup by an agent | No proof of absence | The chain covers all of a member's trades, of which an agent may read only some. Even their digests would reveal the number, and can be guessed |
| A declared lost block | The node skips it, and the head decides | An error for every range that contains it would end the statements of members who lost nothing |

A local day needs two UTC days, or three when a trade can start just before the first. The client downloads all of their trades and filters them. The order of the
trades of different UTC days within one block has no proof, and changes no figure.

## Measurements

Four validators, one producer and the client share 4 cores of a busy virtual machine. Each release has its own chain from
`bench --signing agent --seed 1`, and the two ran `statement --time-zone Europe/Berlin` alternately, four times each. All trades deliver on that one day, so a
chain that also has a full day before it transfers twice as many.

| Trades in the statement | `d178784` | With heads | Peak memory |
|---|---|---|---|
| 201 | 0.023 to 0.027 s | 0.015 to 0.020 s | 21 and 18 MB |
| 12,629 | 0.13 to 0.20 s | 0.06 to 0.09 s | 26 and 22 MB |
| 393,328 | 1.49 to 1.69 s | 1.68 to 1.80 s | 53 and 94 MB |

A statement of 3.2 million trades, which needs the temporary file, took 13 to 14 s, and its net cash equalled the proven balance.

I expected the large statement to become faster, and it is about 9% slower. The earlier command verified blocks on all cores while it downloaded. This one
downloads, hashes and formats in turn on one thread, with a flat profile. Requesting the next page early would be the first thing to try.

## What has no fix

If every node that holds a day's blocks lies, or a block with one of the member's trades is lost, the trades exist nowhere that the client can reach. The command then fails.
A lookup without a day cannot prove an absence, because that would need the member's trades of all days, so it is labelled unproven.

**A mistake on the way.** The first draft left out each head that starts above `--height`. For a head between two others, the node would still have sent that
day's trades, and every honest node would have looked like a liar. The client now skips the download only if all heads start later.

**Tests.** `statement_omission.rs`, `reader/settlements/tests.rs` and `test_settlements.py`.
