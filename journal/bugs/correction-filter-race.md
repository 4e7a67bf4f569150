# A race in the filter of corrections could reject a valid block

Found by reading, by a model. It was not seen on real processes.

**Cause.** The threads that execute forks share one Bloom filter, and a lookup returned at once while its count was 0. A thread could find its bits set by another that had not counted them yet, and then miss its own record.

**Fix.** No lookup reads the count, which now only decides when the filter is rebuilt.

**Cost.** A lookup in an empty filter takes one hash.

**Test.** `inserted_key_is_found_while_another_thread_has_set_its_bits_and_not_counted_it` sets up that interleaving.
