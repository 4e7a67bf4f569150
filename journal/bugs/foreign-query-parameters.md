# Routes ignored the parameters of other routes

**Found** by a tester (a model). `/v1/feed/page?cursor=…` started at the latest block, and so skipped events.

**Cause.** One parser accepted the names of all routes.

**Fix.** A middleware accepts only the names in the route's OpenAPI description, each once.

**Cost.** A request with such a parameter now gets 400.

**Test.** `route_refuses_a_repeated_parameter_and_that_of_another_route` fails without the fix.
