# Two nodes could falsify Python's open items

Reading, by a model, found that any two nodes, even producers, decided an item, and only for the identities in the first two lists.

Each item or absence now needs f + 1 current validators, over the identities of all lists. A read therefore downloads f + 1 lists instead of two. Equal items are parsed once. The deadline is extended while f + 1 lists of under 8 MiB arrive at once: with 40 validators at 2 Mbit/s, 2,000 items took 67 s, against 2.8 s for one copy.

Cost: each read downloads f + 1 lists, and fails unless f + 1 validators agree.

Tests: `test_faulty_validators_cannot_hide_invent_alter_or_prolong_the_open_items` and `test_producers_do_not_confirm_open_items`.
