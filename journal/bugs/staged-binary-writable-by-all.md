# `upgrade stage` could leave the next binary writable by every user

Found by a tester (a model). A source file with mode 0777, as from a FAT or CIFS volume, was staged with that mode. Any local user could rewrite the code that the nodes execute with their keys.

**Cause.** `fs::copy` keeps the mode of its source, and the command only added bits.

**Fix.** The copy and its directory get exactly mode 0755. The command refuses a release directory to which every user may write, and a node is not ready while such a path leads to its staged binary.

**Cost.** None.

**Test.** `only_the_owner_can_change_a_staged_binary_and_its_directories`.
