# One table of rules, typed records and postings

Version comparisons were spread over 14 files, one struct held five kinds of records in the fields of a trade, and cash changed in three places. Clearing features
would have added to each. Chains that the released programs recorded replay with the same roots after every step below.

| Change | Alternative | Reason |
|---|---|---|
| `RulesVersion::get_rules` names each feature | One implementation per version | Most code is common, and a copy would drift |
| `CorrectionRecord` is an enum with the old 43 bytes | One trie per kind in version 4 | The upgrade block would rehash up to a million tombstones, and replay would keep both layouts |
| `Posting` has one debit, one credit and one amount | A list of entries whose sum is checked | The sum is zero by construction, so no check can fail in a block |
| `TrieDraft` holds a block's changes of records, corrections and payments | The vectors and sets of each | It replaced four fields, and a linear search per payment |

A declaration of lost blocks replaces those that it overlaps. With an append-only list, a wrong `previous_block_id` would stay in force for ever.

`withdrawn` still goes to its submitter alone. That began as a concession to clients of 0.1.0, but current clients verify `result_count` by the same rule.
