# The API reference swapped two outcome tags

Found by a tester (a model). A client written from the page took a receipt of `too_few_operators` for one of `unknown_zone`.

**Fix.** Stored blocks commit to the code's order, so the page changed.

**Test.** `documented_tags_match_the_transaction_outcomes` compares the page with the encoding, and failed before the fix.
