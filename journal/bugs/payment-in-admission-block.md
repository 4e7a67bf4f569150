# A payment in the block of a member's admission was in no feed

Found by a tester (a model). The balance changed, and `feed` printed nothing.

**Cause.** An action found a participant that its own block had admitted, but a block has summaries only for its parent's participants.

**Fix.** From rules version 3 such an action gets `unknown_participant`, and must be proposed again. Files that one `submit` sends in order
are not affected.

**Cost.** From rules version 3, an action for a new participant must execute at least one block after its admission.

**Test.** `no_action_finds_a_participant_in_the_block_of_its_admission_from_version_3` failed before the fix.
