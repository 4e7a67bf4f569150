# No trade is sent after 30 minutes without the object stores (open)

A tester (a model) let both archives' buckets answer 503. New ids settled after 25 min, and not after 35 min, although the chain was healthy. They settled again once the bucket was back.

**Cause.** The record of ids writes each partition to the store, so it stops. An archive refuses lookups once its record is 30 min behind, because the trade index may have dropped results that the record lacks.
`submit` and the gateway have had this since the record moved to objects. The libraries now share the check.

**Not attempted yet.** The record must keep the partitions that it cannot upload on the local disk, and search them there. Answering without them would let an old row settle twice.

**Test.** `new_id_is_sent_after_a_long_outage_of_the_object_stores` is expected to fail.
