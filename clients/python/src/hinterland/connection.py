"""The Rust client of one `Client` in one process."""

import json
import os
import ssl
from collections.abc import Callable
from dataclasses import dataclass
from functools import cache
from typing import TypeVar

import certifi

from hinterland import _native
from hinterland.calls import Call, ReplyParser, convert_to_ms, logger
from hinterland.chain import Chain
from hinterland.encoding import Json
from hinterland.errors import HinterlandError, InvalidValueError, UnavailableError
from hinterland.signing import Signer

T = TypeVar("T")

# What a `read_timeout_s` of 0 means. Every node can be asked in this time.
_SHORT_READ_TIMEOUT_S = 3


def export_tls_roots(ssl_context: ssl.SSLContext) -> str:
    certificates = ssl_context.get_ca_certs(binary_form=True)
    if not certificates:
        raise InvalidValueError("ssl_context has loaded no CA certificate from a file; pass tls_roots_file instead")
    return "".join(map(ssl.DER_cert_to_PEM_cert, certificates))


@cache
def load_default_tls_roots() -> str:
    """Returns the roots of the system and those of Mozilla."""
    ssl_context = ssl.create_default_context()
    ssl_context.load_verify_locations(certifi.where())
    return export_tls_roots(ssl_context)


@dataclass(frozen=True)
class ConnectionSettings:
    chain: Chain
    signer: Signer
    endpoints: dict[str, str]
    tls_roots_pem: str
    read_timeout_s: float


class Connection:
    """Its threads run until `close`, or until nothing refers to it. It makes no request before the first call."""

    def __init__(self, settings: ConnectionSettings, verified_height: int) -> None:
        self.chain = chain = settings.chain
        self._process_id = os.getpid()
        self._min_height = verified_height
        read_timeout_s = settings.read_timeout_s if settings.read_timeout_s > 0 else _SHORT_READ_TIMEOUT_S
        config = {
            "genesis": chain.genesis,
            "epoch_proofs": list(map(json.loads, chain.epoch_proof_texts)),
            "name": settings.signer.name,
            "signing_key": settings.signer.export_seed().hex(),
            "endpoints": settings.endpoints,
            "tls_roots_pem": settings.tls_roots_pem,
            "read_timeout_ms": convert_to_ms(read_timeout_s),
            "verified_height": verified_height,
        }
        self._known_epoch = chain.epoch
        try:
            self._native: _native.Connection | None = _native.Connection(json.dumps(config), chain.trust_file)
        except ValueError as error:
            raise InvalidValueError(f"invalid endpoints, verified_height or genesis file: {error}") from None

    @property
    def is_inherited(self) -> bool:
        """Whether this is a copy in a forked process, which has none of its threads."""
        return self._process_id != os.getpid()

    @property
    def is_open(self) -> bool:
        return self._native is not None and not self.is_inherited

    def get_verified_height(self) -> int:
        native = self._native
        return max(self._min_height, native.get_verified_height() if native else 0)

    def close(self) -> None:
        native = self._native
        self._min_height = self.get_verified_height()
        self._native = None
        if native and not self.is_inherited:
            native.close()
            self._copy_epochs(native)
            try:
                self.chain.merge_trust_file()
            except (HinterlandError, OSError) as error:
                logger.warning("the Chain keeps its trusted block: %s", error)

    def start_call(
        self, start: Callable[[_native.Connection, int], _native.Task], parse_reply: ReplyParser[T]
    ) -> Call[T]:
        """`start` gets the `task_id`."""
        native = self._native
        if native is None or self.is_inherited:
            cause = "belongs to the parent of this forked process" if self.is_inherited else "was closed"
            raise UnavailableError(f"the client's connection {cause}; repeat the call on the client, which is safe")

        def complete_call(value: Json, results: list[_native.ProvenResult]) -> T:
            self._copy_epochs(native)
            return parse_reply(value, results)

        return Call(lambda task_id: start(native, task_id), complete_call)

    def _copy_epochs(self, native: _native.Connection) -> None:
        """With the epochs that the client has verified, `verify_receipt` refuses what their restores have abandoned."""
        proofs = list(map(json.loads, native.list_epoch_proofs(self._known_epoch)))
        try:
            for proof in proofs:
                self._known_epoch = max(self._known_epoch, self.chain.add_epoch_proof(proof)[1])
        except HinterlandError as error:
            self._known_epoch = 2**64 - 1
            logger.warning("the Chain is older than its trust file; load it again: %s", error)
