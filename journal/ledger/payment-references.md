# Equivalent payment references

The change had to leave the outcomes and roots of stored blocks as they were. The options were reasoned about, not measured.

`BANK-2` and `BANK-2 ` were both credited. From rules version 2 the ledger also records a canonical form. It keeps punctuation,
because `1-23` and `12-3` are different invoices, and merges `0` with `O` and `1` with `I` and `L`: a wrong refusal costs a suffix, and
a wrong acceptance costs money. Refusing all but ASCII would have needed no Unicode tables, but would refuse references in use.

The state has only a hash of each version 1 reference, from which no canonical form follows.

| Option | Verdict |
|---|---|
| The ledger looks up common spellings | Kept: deterministic, and needs no history. It misses an old reference in mixed case or with a confusable letter |
| A node reads the old references from its blocks before it accepts a payment | Kept: complete where the blocks exist, so clients ask an archive if the validators have pruned them |
| The operators reveal all old references by transaction | Complete and deterministic, but a chain would be unprotected until they did |
