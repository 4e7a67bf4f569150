# Errors showed anyone who is a member, an agent or an operator

**Found** by a tester (a model). A forged batch, transaction or token got an error that depended on the directory.

**Cause.** The content was checked before the signature, and an unknown signer had its own error.

**Fix.** Unless a member has signed it, each gets the error of a wrong signature.

**Cost.** A misspelt signer gets `invalid_signature`. The refusal of a member's name still takes one signature check longer, which was not measured
over a network.

**Test.** `forged_request_gets_the_same_answer_for_every_name` fails without the fix.
