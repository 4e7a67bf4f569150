# Exact payment references

This supersedes [the matching of look-alikes](payment-references.md) from rules version 4. The options were reasoned about, not measured.

## Problem

Version 3 was wrong in both directions. Another member's payment of another amount got `duplicate_reference` because `270110BK7I` resembles `270110BK71`, and
that outcome reads as "already booked". A payment was credited twice under a reference with U+202E, or with a combining mark that is newer than the pinned Unicode tables.
Each earlier fix had added a table or an exception. Resemblance is a judgement of the reader, so no rule can be exact about it.

## Decision

A reference is printable ASCII, and the ledger ignores only letter case and spaces. Resemblance becomes a question to the operator, who can overrule it.

| Where the look-alike check runs | Verdict |
|---|---|
| In the command, over the member's feed | The first plan. `transaction submit` has no reader's key, the feed may be pruned, and programs that use the HTTP API would lose the protection of version 3 |
| In the command, through a lookup route | The same loss for those programs, and one more route |
| In every node, before it accepts the transaction | Chosen. Every client gets it by default, and the existing rule that f + 1 validators confirm a refusal covers it |

The check needs the terms of earlier payments, so the state keeps each payment and two records. That is less than the one record per character of version 3.
The list of look-alikes is outside the rules, so it can change without a rules version.

| How a duplicate names the earlier payment | Verdict |
|---|---|
| A new outcome with its location | Proven, but released clients could not decode it, and a location says little once the block is pruned |
| A field beside the result | Chosen. It has no proof, so the Rust client takes it from f + 1 validators. It needs an operator's signature, because it may describe another member's payment |

## Earlier references

The prefix tree of version 3 stays in the state. A new reference is a duplicate of an ASCII one in it only if they are equal apart from case and spaces.
An old reference with other characters can never be typed again, and exact matching would let its ASCII spelling credit the payment twice. For those the old resemblance
still decides. The Unicode tables therefore affect `state_root` only on a chain with payments before version 4.

## Limits

The check sees final payments only, and a faulty producer can skip it. Both need a mistyped payment that `operator_threshold` operators have signed.
