# One lying node made a pending row a `conflict`

A member had reused an id on purpose, and ran its file again without the option. A tester (a model) let one producer include the id's earlier result, which honest nodes omit while the member's confirmation is pending.
`submit` printed `conflict` and advised a new id, and the row then settled.

**Cause.** The proof of an earlier result shows neither that it is the latest, nor that nothing is pending. The client accepted it from either answer.

**Fix.** A row is refused at once only if two archives give the same result, or the ledger still retains it. Otherwise f + 1 validators must report no pending confirmation of the member, and none may prove a later result.
A row that is past its own retention also gets a search for its result. Two producers do not count as two archives, because all producers may lie.

**Cost.** On a chain without two archives, each refused row takes a read from f + 1 validators, eight rows at a time. Accepted rows pay nothing.

The same tester found a second false `conflict`, [in the tracker](resubmission-stays-pending.md).

**Test.** `one_archive_cannot_make_a_settled_reuse_a_conflict`.
