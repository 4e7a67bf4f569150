# Python could not list 180 open items from 46 validators at 256 kbit/s

A tester (a model) found it.

**Cause.** The 16 copies share the link unevenly. The deadline was extended only while every one exceeded 16 KiB, further copies were requested
while all were slow, and a copy failed below 1 KiB/s.

**Fix.** Before the first answer, no further copy is requested, and every running one counts toward the extension. A copy's timeout is multiplied by
the number of copies. The first and the last change alone did not suffice. The list now takes about 50 s.

**Cost.** A silent validator's copy times out f + 1 times later. A slow link can hold the call beyond `read_timeout_s`.

**Tests.** `test_copies_that_share_a_link_unevenly_extend_the_deadline` and `test_no_further_copy_is_requested_before_the_first_answer`.
