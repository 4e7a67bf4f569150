# `account` mixed two heights

A tester (a model) found it. Two runs printed one `height` with different `is_suspended`.

**Cause.** The directory was read before the account.

**Fix.** The command reads both again until their heights agree. After ten attempts, as on a slow link, it prints
`directory_height` too.

**Cost.** Sometimes a further read of the directory.

**Test.** `account_includes_a_suspension_between_its_reads`.
