# Audit of assumptions and of changed tests

The problem: the code relies on properties of the file system and of libraries, and several tests were changed by the model that
wrote the change that broke them. This page has two readings by models that wrote neither. The first compared the code with the known
contracts of the libraries. The second read the relevant parts of their [sources](#checked-against-the-libraries-sources), and found
the first four defects below. Unless a test is named, a verdict comes from reading alone.

## Fixed

**Five validators could keep a leader from forming a certificate.** The batched affine addition of `blst` encodes the identity as
`(0, 0)` and detects a doubling by equal `x`. The two points of order 3 also have `x = 0`, so it adds them to the identity wrongly.
The decoder refuses those points, but a partial sum can be one. Only sums of 16 or more points take that path, so crafted shares
verified in the collector's groups of √n and failed in the total, and no share was removed. No false certificate could verify.
The differential test had equal, opposite and torsion points, but none of order 3. Shares are now added one by one, which
[costs](../protocol/signatures.md#bls) 4 µs more for 67 votes and 111 µs for 667. Keys are in G2, so their batched sum stays. Test:
`shares_whose_partial_sums_are_the_identity_and_of_order_three_sum_exactly`.

**A stale shard of the stored filter passed its checksum.** The shards of successive files can have equal offsets and lengths, so a
write that the disk loses can expose an intact older one. The index then missed entries, and that node would have decided a duplicate
as a new trade. Its root would differ from the others', so one such disk settles nothing twice. Filters and summaries now repeat the
key, with the salt and heights, under each checksum. Test: `stale_part_of_an_earlier_filter_loses_no_entry`. Summaries have no such test.

**Decoding could take 16 times a frame's size.** An outcome has 1 byte in Borsh and 16 in memory. A frame of 4 MB peaked at 101 MB,
and a peer may send 96 MiB. A block's outcomes are now limited before they are read, and to its confirmations afterwards. Test:
`outcomes_without_confirmations_do_not_inflate_a_decoded_frame`.

**A `BatchRequest` had several encodings.** Without the feature `de_strict_order`, Borsh sorts and deduplicates a set. Nothing signs
that message. The wire fuzzer found it within 45 s once its seeds covered all 29 messages. The message and its test
went with the data path of that time.

**The validators of an ended epoch could still prove new blocks.** `FinalityProof::verify` accepted a certificate of any known
epoch at any height. A quorum of retired keys could therefore give a false snapshot to a lagging node, or false results to a
client, although both knew where that epoch had ended. A proof of an ended epoch must now finalize its last block or a lower
height. Test: `ended_epoch_finalizes_no_conflicting_or_later_block`.

**The key file of a removed node was briefly readable by others.** It was created under the umask and restricted afterwards,
which does not revoke an open descriptor. It is now created with mode 0600. The race has no test.

**No test failed an fsync in a real process.** `failed_fsync` preloads a library that returns `EIO` once, for the block of a
marked trade, in a validator that the quorum needs. The validator exits, the trade is not final, and after a restart it
settles once and the earlier receipt stands. The API does not show a single vote, so the simulator still checks that part.

## Remaining limits

[Open defects](../open-defects.md) has those that still apply.

- A quorum of retired keys can forge any height of its own epoch, and anything for a verifier that knows no later epoch. Only
  key erasure prevents that. The generated systemd units blocked it until `b95832e`.
- A copy-on-write file system or flash storage keeps overwritten keys in free blocks.
- The identity and terms digests in the index have 128 bits. To hit another member's trade costs 2¹²⁸ divided by the number of
  targets. A member that spends 2⁶⁴ hashes can make two trades of its own collide, and so have the second one
  answered as `Duplicate` or `Conflict`. Matching and result leaves use all 256 bits, so no money moves on a collision.
- A leaf names its submitter and terms, not its batch. If two processes with one key confirm the same terms in one block, and the first
  gets `quota_exceeded` and the second `pending`, both reported the refusal. No other refusal can precede `pending` in one block.
  This, and the next item for the stream of a session, have since been [fixed](protocol-review.md#fourth-pass-the-known-defects).
- The client decodes a frame of the feed, of up to 512 MiB, before it verifies it, so a lying node can exhaust its memory.
- Ed25519 verdicts depend on the arithmetic of the backend that the processor selects. `curve25519-dalek` 5.1.0 fixed invalid points
  from the IFMA backend, and the manifest requires 5.1.1. Another such defect would make validators on different processors disagree.

## Checked against the libraries' sources

| Library | Assumption | Why it holds |
|---|---|---|
| `curve25519-dalek` 5.1.1 | ZIP-215 | `decompress` accepts an unreduced `y` and a negative zero, `from_canonical_bytes` checks all 256 bits of `s`, and `is_small_order` multiplies by 8. The challenge covers the original bytes. The cache is keyed by those bytes and holds a pure function |
| `blst` 0.3.17 | One Miller loop | `miller_loop_n` has no case for the identity. The identity signature and the identity sum of keys are refused before it. With `no-threads` it starts no thread |
| | Subtracting absent keys | `sub_aggregate` negates and uses the complete addition, so an empty or equal operand is safe |
| | Subgroups | `sig_validate` checks the decoded sum, and `key_validate` each key with its proof, under a separate domain. A copied key is refused as a duplicate |
| | The reused hash point | It is keyed by the digest, which covers the domain and the chain id. Proofs of possession bypass the cache |
| `blake3` 1.8.9 | `hash_many` | The four flags equal the library's. It asserts a nonzero multiple of 64 bytes and the output's length. The library itself uses only 64 and 1,024 bytes, so 128 and 192 rest on our test |
| `sbbf-rs` 0.2.8 | A stored filter is valid on another processor | The AVX2, SSE, NEON and portable code use the same salts and bucket index. The version is fixed only by `Cargo.lock` |
| `rustls` 0.23.49 | Peers are authenticated | A client key is mandatory by default, the raw key verifies the handshake signature, early data is off, and a handshake message has at most 64 KiB |
| `tokio` | Replacing a `BufReader` of capacity 1 loses no byte | Every read of at least one byte bypasses its buffer |
| `hyper` 1.13.1 | Limits | The header timeout restarts on an idle connection, `max_buf_size` bounds the headers, and an unread body closes the connection. The API reads bodies under its own limits, not those of `axum` |

| Our own code | Why it holds |
|---|---|
| Compact results | The proven summary lists the executed batches. Each outcome but `pending` needs a leaf of its own with the client's digest of the terms. A claimed `pending` needs the complete list, which the summary counts. The fuzzer now checks that no result is hidden: 3.7 million inputs in 45 s |
| The stored filter covers the runs | It is stored only by the merge thread, for the last height of a run that it holds. Later runs are inserted at a start, and a filter above the index's height is deleted durably first |
| A summary describes its run | The run is synced first, the last page is compared at a start, and every read verifies a checksum that is seeded with the salt, the heights and the page's index |
| Page eviction | It follows a successful sync and is advice only |

## Checked without a finding

| Assumption | Why it holds |
|---|---|
| Rename is durable | The epochs file, segments, checkpoints and key files sync the file, rename, and sync the directory. Summaries and index runs are recomputed if lost |
| A second fsync may succeed without writing | The store is poisoned by the first error, and recovery writes the bytes after the last marker again |
| BLS keys | `key_validate` and a proof of possession at genesis and on joining. `from_validated` is bound to the chain id that `init` validated |
| BLS signatures | The subgroup is checked on the sum. Invalid shares that cancel within a group are both kept, so they cancel in the certificate too |
| Ed25519 | Single and batched verification both follow ZIP-215 |
| `hash_many` | The flags are those of a one-chunk keyed hash, the version is pinned, and `bulk_digests_equal_the_documented_digests` compares the two. Identities, terms, leaves and nodes have distinct keys, and padded Borsh is injective |
| Packed batches | A content has several encodings: long varints and repeated names decode. The id and signature cover the bytes, so only the signer can make another, as with a new nonce. Digests and `SameParty` use decoded values. Test: `second_encoding_of_a_batch_needs_a_new_signature` |
| Memoised verdicts | Keyed by chain id, directory digest and the signer's key |
| TLS | TLS 1.3 only, pinned raw keys on both sides, the handshake signature verified, no resumption |
| HTTP | Limits on connections, header bytes and body bytes, and timeouts on the handshake, headers and body |
| Execution is deterministic | Every iteration over a hash map is sorted before it reaches a trie. The pending levels are derived from the committed trie |
| A restored node equals one that replayed | The digest of recent changes is a stream, so block boundaries do not matter, and the merge depends on their count and earliest delivery. The rules ignore index entries below `oldest_result`, which never decreases |
| Safety records across epochs | A record of a later epoch disables the validator. The epoch proof is queued before any record of that epoch |

## Changed tests

| Change | Verdict |
|---|---|
| Mempool bound (c6b470e) | As strict: the same boundary, now as an argument, and one more case. No test reaches the constant `MAX_MEMPOOL_SIZE` itself |
| `all-disks-full` waits for f + 1 exits | Correct: a node that writes nothing cannot fail. `disks-full` still requires every affected validator to exit |
| The recorder's response limit (0e969f4) | A limit of the tool. The checker now sees more |
| 620 batches in the block byte limit test, 750 trades in the log damage test (6a71693) | As strict: both assert that the input still reaches the size in question |
| Size limit (6f9c9e5) | Exact values replace a range. "At most halves or doubles" went with the rule that it tested; the bounds are still tested |
| Client flush times (6f9c9e5) | As strict: exact times, which follow the new margins |
| Size limit in the test of a full stream message (de61cb1) | Setup only |
| `slow:MS` counts from the start of the build | Easier than before, by the duration of the build. Accepted, because the mode is specified as MS per block and was MS plus the build. [The stricter timing is back](scenario-findings.md#a-slow-producer-that-was-late-once-never-got-a-slot-back) |
| The second stream after a stall (8ef5783) | As strict: it still ends after exactly 10 s of timely blocks. The stall is one more case, also for a producer that streams nothing again. Neither version checks an instant just before the end |
| Hashed `trade_id`s in the storage fixture (f353618) | As strict: the guard of four disk blocks and every assertion are unchanged. The damage tests now meet compressed block records only |
| Leads in place of the pending surplus (5c16d23) | Weaker in one case. The exact boundary, the end after 5 s and the exclusion of earlier confirmations are kept, and two properties are added. The old test also had a limit above one batch, and no new one does, so `LEAD_BUDGET_DIVISOR` has no unit test. Neither have the end of a backlog and its start at half the limit. Tests for all three have since been added |
