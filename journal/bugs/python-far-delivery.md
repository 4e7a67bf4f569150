# A far delivery stopped Python's feed

A tester (a model) submitted a trade dated 9999-12-31. Nodes wrote its refusal as `quarter-hour N`, which the client could not parse, so no feed of that signer passed the block.

The client now hashes that form, and `N ms`, for any value. Only a refusal may have it, and callers never see a refusal's trade.

Cost: none: only the parser changed, and it accepts two more forms.

Test: `test_feed_passes_refused_trades_of_any_delivery`.
