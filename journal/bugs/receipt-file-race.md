# Two processes could overwrite each other's receipt

Models found it by reading. It needs two results of one reused id, saved into one directory at the same moment.

**Cause.** The second process took the first one's empty file for a damaged one, and both wrote to it.

**Fix.** A process locks the file before it judges or writes it.

A tester (a model) noted that the lock on an existing file used a read-only descriptor, which NFS refuses. The file is now opened for writing if its mode allows it.
No run used NFS. `an_existing_receipt_is_locked_through_a_descriptor_for_writing` checks only the descriptor.

**Cost.** A `flock` and an `fstat` per new receipt, and the file system must support locks. A process waits while another one writes the same file.

**Test.** `a_receipt_that_another_process_is_writing_is_not_replaced`.
