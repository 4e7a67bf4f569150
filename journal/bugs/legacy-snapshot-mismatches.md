# A peer could add mismatches to a snapshot of rules version 1

Found by a tester (a model). An honest validator installed such a snapshot, and then refused every later block.

**Cause.** A `state_root` of version 1 covers neither the settings, the hold nor the mismatches, and the importer required only the first
two to be empty.

**Fix.** It requires all three. Version 3 adds no field to the manifest.

**Cost.** None: it is one more check of a manifest, and an honest one of version 1 has no mismatches.

**Test.** `a_manifest_of_version_1_with_mismatches_is_malformed` failed before the fix.
