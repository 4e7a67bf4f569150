# Python kept `pending` after a rotation had cancelled the confirmation

Testers (models) found it in the commands. In Python the wait raised `AccessDeniedError`, and the resolutions still said `pending`.

They now become `unknown`, since the old key cannot read whether a result came first, and the exception is `KeyRefusedError`.

Cost: none in speed. The caller must look those trades up with the new key.

Test: `test_confirmation_is_not_pending_after_the_rotation_of_its_key`.
