# Behind nginx, a settled trade with `//` in its id was unknown

A tester (a model) found it. `EPEX//4711` settled, and both clients then reported it as unknown.

**Cause.** The id was a part of the path. nginx decodes a path, merges its slashes and removes dot segments, so every node looked up
another id.

**Fix.** The lookup also takes `trade_id` in the query, and both clients use that form for such ids.

**Cost.** One more route.

**Test.** `a_lookup_puts_no_slash_or_dot_segment_in_the_path`.
