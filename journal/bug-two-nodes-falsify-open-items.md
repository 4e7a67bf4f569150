# Two faulty nodes could falsify the open items

It was found by reading, by a model. Two lying nodes, even producers, could hide or invent an item.

**Cause.** Any two nodes decided, and only the identities of the first two lists were considered.

**Fix.** Each item and each absence needs f + 1 validators, over the identities of all lists.

**Cost.** With 100 validators a read transfers at least 34 lists instead of 2. Equal items are stored once.

**Test.** `f_validators_and_all_producers_cannot_hide_or_invent_an_item`.
