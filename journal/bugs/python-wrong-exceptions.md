# Python raised exceptions that its manual excludes

Testers (models) got `KeyRefusedError` with a clock that was 6 min slow, and `KeyError` or a plain `ValueError` for malformed input. A followed feed that started in an outage raised instead of waiting.

Tokens used the local clock, and every 401 counted as a refusal of the key. They now use the median time of a quorum's statuses, which is measured again after a refused expiry. Only a 401 with `height` refuses the key. The other errors are converted where they arise, and the feed's start is inside its retry loop. `read_timeout_s=0` now asks each node once, because some answers need several.

Cost: a refused expiry adds a round of statuses and a repeated request.

Tests: `test_client_works_with_a_wrong_clock_and_after_a_clock_step`, and those of `test_settings.py`.
