# Two faulty nodes could falsify the open items

It was found by reading, by a model. Two lying nodes, even producers, could hide or invent an item.

**Cause.** Any two nodes decided, and only the identities of the first two lists were considered.

**Fix.** Each item and each absence needs f + 1 validators, over the identities of all lists.

The first version asked no spare validator while f + 1 requests were open, so silent validators delayed a list by 5 s. It now holds
back only while bytes arrive (`spare_validators_are_asked_while_f_plus_one_are_silent`).

**Cost.** With 100 validators a read transfers at least 34 lists instead of 2. Equal items are stored once.

**Test.** `f_validators_and_all_producers_cannot_hide_or_invent_an_item`.
