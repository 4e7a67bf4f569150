# A node with 1,024 file descriptors could not rebuild its index

**Found** by a tester (a model). With 640,000 retained trades and a lost index, every start ended with "Too many open files". A snapshot import uses the same code.

**Cause.** The loader kept one temporary file open for each of its 1,024 partitions.

**Fix.** Each 64 consecutive partitions share a file. One file for all would stay on disk until the whole run is written, and so need half as much space again.

**Cost.** Temporary space is freed in 16 steps instead of 1,024.

**Test.** `index_of_many_entries_is_built_with_few_file_descriptors`.
