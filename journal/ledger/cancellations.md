# Cancellations and booked trades

The options here were compared by argument, not by measurement.

## Problem

A settled mistake could not be undone. An offsetting trade was refused for credit, and closing out a defaulter took its key. A cancellation must work at any age, but the ledger forgets a result an hour after its gate.

## How readers learn of a cancellation

| Option | Verdict |
|---|---|
| A result leaf `cancelled`, whose index entry replaces the original's | The first plan, because resubmissions and lookups would report it with no further code. Clients accept a retained receipt from one node, since the same terms become final once. A faulty node could then serve the old `settled`. For an old trade the entry could also hide a later trade with the same identity |
| An event in the day heads | Statements would prove it, but a lookup would have to download the whole day |
| One public list of cancelled locations | One request for anyone, but a statement cannot tell which items are its own without seeing all terms |
| **A hash chain in each party's book** | Chosen. Any node proves presence and absence, at any age and without the blocks |

An agent may not read all trades of a member, so it gets each item with a salted digest in place of the terms. An agent of 2,000 members would need 2,000 requests after each file. The proof therefore has the height of the
chain's latest cancellation, and one request suffices for all trades that settled since.

The price is that `settled` and "not cancelled" are two reads. We first left the second out of the libraries' resubmissions, because that is the path of every retry in an overload. That was a wrong answer, so they now make it where
they fetch an original result, which a first submission never does. The Rust client keeps what it has read. It needs at most one request per block with duplicates, and one per party after a block that cancels a trade. Python reads
each party at most once per submission. We did not measure this under overload.

## Who checks the terms

The ledger has no old headers, so it cannot verify the receipt. Each signer's `sign` does, and so does every node that still holds the block. A node that has pruned the block accepts the operators' word.

We first relied on the node's check for a cancellation that was signed before a restore and names an abandoned block. A tester sent one to a node that had pruned that height, and reversed one trade twice. The action
then named the block's epoch, but both branches of a fork have the same one, and the tester repeated the double reversal. It now names the latest restore that its signers knew, and the ledger refuses it after any later one. Refusing on a node without the block would have ended cancellations at any age, and would not bind a faulty producer.

## Replacements and close-outs

| Option | Verdict |
|---|---|
| Only an entry, with the transaction's receipt | A member's system that later sends the same trade would settle it a second time |
| The trades in the transaction's batch | Everything follows from existing code, but pacing, pairing and compression all take a batch's trades for confirmations |
| **Leaves after those of the confirmations, from the write set** | Chosen. Expiries already work that way, so the two share one path |

Three details showed only while writing it:

- An index entry for a past delivery expires at once. A booked trade's entry is kept from the next open gate, and a permanent record stops the operators from booking it again later.
- A node that applies a write set has no index, and learns only whether a trade was booked. The check of the identity must therefore be the last refusal, or that node could not name the same outcome.
- The unproven statement of the API scanned only the blocks in which the day could be traded. It now continues to the last height of the day's heads.

A suspended member's counterparty cannot leave a pending confirmation, so it signs the transaction. The action names it. Otherwise whoever relays the transaction could strip that signature and use up the transaction with a refusal.
