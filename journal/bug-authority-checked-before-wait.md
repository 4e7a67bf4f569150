# A revoked agent read later trades by delaying its request's body

**Found** by a tester (a model). Another showed the same for a rotated key, a removed auditor and a removed operator.

**Cause.** The token and the agents were checked under the directory at the time of the headers.

**Fix.** Results, statements and feed pages check them again at the state from which they are answered.

**Cost.** One more signature check if the directory has changed meanwhile.

**Test.** `authority_ends_while_a_request_waits_for_its_body` fails without the fix.
