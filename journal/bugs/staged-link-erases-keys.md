# A `.next` file that was a link to the key file destroyed the keys

Found by reading, by a model. With a hard link, the node's next start filled its key file with zeros.

**Cause.** The staged file held the listed keys, so the node renamed it over `key_file` and overwrote the previous content, which was the same file.

**Fix.** The node does nothing if both paths lead to one inode.

**Cost.** None: the node only compares the inodes of two paths.

**Test.** `staged_link_to_the_key_file_does_not_erase_the_keys` failed before the fix.
