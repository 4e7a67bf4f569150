# The API reference swapped two outcome tags

Found by a tester (a model). A client written from the page took a receipt of `too_few_operators` for one of `unknown_zone`.

**Fix.** Stored blocks commit to the code's order, so the page changed.

**Cost.** None: only the page changed. A client that was written from the old page must swap the two tags.

**Test.** `documented_tags_match_the_transaction_outcomes` compares the page with the encoding, and failed before the fix.
