# A revoked agent read later trades by delaying its request's body

**Found** by a tester (a model). Another showed the same for a rotated key, a removed auditor and a removed operator.

**Cause.** The token and the agents were checked under the directory at the time of the headers.

**Fix.** Every read checks them again at the state from which it is answered. The first version did so only for results, statements and feed pages.
A tester (a model) then delayed lookups by up to 2 s in the queue of its own CPU budget, and read a later trade.

**Cost.** One more signature check if the directory has changed meanwhile.

**Tests.** `authority_ends_while_a_request_waits_for_its_body`, `a_key_is_rotated_between_authentication_and_the_answer` and
`lookup_refuses_an_agent_that_is_revoked_in_the_answering_state` fail without the fix.
