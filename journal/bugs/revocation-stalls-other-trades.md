# One revocation stopped all of an exchange's trades for 10 s

A tester (a model) found it. After a party had revoked the agent, one more trade of that party delayed every other trade of the agent's gateway by 10.5 s.

**Cause.** The check of reused ids used an old directory, the archives refused the whole lookup, and the library repeated it until its timeout. `submit` failed at that point.

**Fix.** At the first `forbidden`, the library reads the directory beside the lookup, and starts again without the revoked trades. It does not give the lookup up at the refusal, which would let one lying archive stop trading.

**Cost.** An archive that always refuses causes one read of the directory per lookup.

**Test.** `the_check_of_ids_learns_of_a_revocation_from_the_refusal_of_its_lookup`.
