# Four chunked requests blocked a token, and an oversized body broke its connection

Testers (models) found both.

A body without `Content-Length` reserved the largest size, 8 MiB of the token's 32, until its answer. Four waiting trades of 200 bytes gave every other request status 429, withdrawals too.
The reservation now grows with the chunks. Releasing the excess after the read was not enough, because five bodies that arrive at once would still be refused.

A body over 8 MiB was refused before it was read, so a client that reads only after sending got a broken pipe, and the manual told it to repeat the request. Every refused body is now
discarded first, for at most 30 s, or until the client has sent nothing for 3 s.

**Test.** `chunked_body_counts_with_its_length_and_an_oversized_one_gets_its_status`.
