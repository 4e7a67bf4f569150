# A read failed with 401 after an outage of over 5 minutes

It was found by reading, by a model, and a tester (a model) reproduced it. `account --timeout-s 600` exited 1 when the nodes
returned.

**Cause.** One token served all attempts of a read.

**Fix.** Each request signs its own.

**Cost.** One signature per request.

**Test.** `each_request_of_a_read_has_a_new_token`.
