# The gateway sent withdrawn terms under an extended gate

A tester (a model) found it. The operators had extended the gate of a delivery that started over 1 h ago. A withdrawal overtook a confirmation, which the gateway then sent, and it settled.

**Cause.** The gateway sent overtaken terms with an old delivery to learn their result, because it took them to be unable to settle. It judged that by the regular gate and the host's clock.

**Fix.** Overtaken terms are always looked up, with `has_terms`, which `submit` uses after a restore. They are sent only if they are pending or final, and then as a confirmation that replaces nothing. No clock decides whether they are sent.
Reading the extensions from the directory would still have raced with a new extension.

**Cost.** The status of overtaken terms with an old delivery can wait for the archives. It delays no other submission.

**Test.** `requests_on_one_identity_follow_the_sequential_model` with the mutation `gateway-sends-overtaken-terms-without-lookup`.
