# A directory was decoded before it was verified

It was found by reading, by a model. A node could answer with 64 MiB of one-letter names, each of which takes several times its text in
memory.

**Cause.** The proof covers the decoded directory, and only the length of the response was limited.

**Fix.** The Rust client refuses a directory with more than 2,000,000 values before it decodes any. The largest honest one has about
1,600,000, so a faulty node costs about as much memory as an honest one can.

**Cost.** One pass over the response.

**Test.** `refuses_a_directory_with_too_many_values_before_decoding_it`.
