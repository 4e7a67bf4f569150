"""Exceptions. Every one derives from `HinterlandError`."""

from collections.abc import Mapping


class HinterlandError(Exception):
    """The base of this package's exceptions."""


class InvalidValueError(HinterlandError, ValueError):
    """An argument, a key file or the signer is invalid. Nothing was sent."""


class InvalidTradeError(InvalidValueError):
    """A trade is malformed, or the directory does not allow it. `index` is its index in the call's `trades`."""

    def __init__(self, message: str, index: int | None = None) -> None:
        super().__init__(message)
        self.index = index


class VerificationError(HinterlandError, ValueError):
    """A receipt, a proof or a genesis file is malformed or does not verify."""


class UnavailableError(HinterlandError):
    """No node returned a verified response before the timeout. `node_errors` has each node's latest error."""

    def __init__(self, message: str, node_errors: Mapping[str, str] | None = None) -> None:
        self.node_errors = dict(node_errors or {})
        super().__init__("; ".join([message, *(f"{node}: {error}" for node, error in self.node_errors.items())]))


class AccessDeniedError(HinterlandError):
    """A quorum of validators refused the signer's token, or the participant that the request names."""


class KeyRefusedError(AccessDeniedError, InvalidValueError):
    """The signer's key is not its current key in the directory."""


class CursorMismatchError(HinterlandError):
    """The chain does not contain the block of a feed's cursor, or one that a submission has read.

    Continue from the latest stored cursor that is accepted, at or below `return_height` if that is set.
    """

    def __init__(self, message: str, return_height: int | None = None) -> None:
        super().__init__(message)
        self.return_height = return_height


class ContradictionError(CursorMismatchError):
    """The chain verifiably lacks a block or an epoch of the trust file. The message says what to do."""


def require_equal(field_name: str, actual: object, expected: object) -> None:
    if actual != expected:
        actual, expected = (value.hex() if isinstance(value, bytes) else value for value in (actual, expected))
        raise VerificationError(f"{field_name} is {actual!r}, expected {expected!r}")
