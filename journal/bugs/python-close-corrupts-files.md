# Closing the Python client overwrote the application's files

A tester (a model) closed a client over TLS and then opened a SQLite database. In 16 to 20 of 30 trials the file began with a TLS alert.

Requests run in threads that outlast a call. `close` freed their descriptors, the next `open` got the same number, and OpenSSL, which still held it, read from and wrote to that file. The connection pool could do the same when it dropped an idle connection.

A stream now shuts its socket down, which wakes the other thread, and frees the descriptor under the lock that reads and writes hold. Refusing requests after `close` was not needed, and would have broken programs that wait on a submission after their `with` block. The cost is an uncontended lock per read.

Test: `test_closing_during_a_tls_request_leaves_files_that_are_opened_next_unchanged`.
