# A full client returned `QueueFull` after a rotation

A tester (a model) found it. A caller that retried on that error never ended.

**Cause.** The capacity was checked before the cause of the stop.

**Fix.** A stopped client returns its cause.

**Cost.** None.

**Test.** `a_full_client_reports_the_rotation_of_its_key`.
