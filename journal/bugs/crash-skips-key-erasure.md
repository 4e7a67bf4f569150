# A crash left retired keys in free blocks

**Found** by reading, by a model. A node renamed the new key file over the old one, and then overwrote the old one through an open descriptor. A crash in between freed its blocks unchanged.

**Fix.** The node first links the old file as `<key_file>.erasing`. Each start overwrites and deletes that name, or only deletes it if it is still the current file. Overwriting before the rename would leave no usable key file after a crash.

**Cost.** The key directory needs hard links.

**Not covered.** Copy-on-write file systems and flash storage write elsewhere. No system call reaches the old blocks, and no test can see them without the raw device.

**Test.** `start_completes_an_interrupted_erasure_and_keeps_the_current_keys`.
