# Two nodes could falsify Python's open items

Reading, by a model, found that any two nodes, even producers, decided an item, and only for the identities in the first two lists.

Each item or absence now needs f + 1 current validators, over the identities of all lists. A read therefore downloads f + 1 lists instead of two. Equal items are parsed once.

Tests: `test_faulty_validators_cannot_hide_invent_alter_or_prolong_the_open_items` and `test_producers_do_not_confirm_open_items`.
