"""Exceptions. An invalid argument raises a plain `ValueError`."""


class VerificationError(ValueError):
    """A receipt, a proof or a genesis file is malformed or does not verify."""


class UnavailableError(Exception):
    """No node returned a verified response before the timeout. The message lists the nodes' errors."""


class AccessDeniedError(Exception):
    """A quorum of validators refused the signer's token, or the participant that the request names."""


class KeyRefusedError(AccessDeniedError, ValueError):
    """A quorum of validators refused the signer's token for the directory, which every member may read."""


class CursorMismatchError(Exception):
    """A final header proves that the chain does not contain the block of a feed's cursor."""


def require_equal(field_name: str, actual: object, expected: object) -> None:
    if actual != expected:
        actual, expected = (value.hex() if isinstance(value, bytes) else value for value in (actual, expected))
        raise VerificationError(f"{field_name} is {actual!r}, expected {expected!r}")
