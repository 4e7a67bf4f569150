"""The Rust client of one `Client` in one process."""

import json
import os
from collections.abc import Callable
from dataclasses import dataclass
from typing import TypeVar

from hinterland import _native
from hinterland.calls import Call, ReplyParser
from hinterland.chain import Chain
from hinterland.diagnostics import log_warning
from hinterland.encoding import Json
from hinterland.errors import HinterlandError, InvalidValueError, UnavailableError
from hinterland.signing import Signer

T = TypeVar("T")


@dataclass(frozen=True)
class ConnectionSettings:
    chain: Chain
    signer: Signer
    endpoints: dict[str, str]
    tls_roots_pem: str
    read_timeout_ms: int
    allow_id_reuse: bool


class Connection:
    """Its threads run until `start_close`, or until nothing refers to it. It makes no request before the first call."""

    def __init__(self, settings: ConnectionSettings, verified_height: int) -> None:
        self.chain = chain = settings.chain
        self._process_id = os.getpid()
        self._min_height = verified_height
        config = {
            "genesis": chain.genesis,
            "epoch_proofs": list(map(json.loads, chain.epoch_proof_texts)),
            "name": settings.signer.name,
            "signing_key": settings.signer.export_seed().hex(),
            "endpoints": settings.endpoints,
            "tls_roots_pem": settings.tls_roots_pem,
            "read_timeout_ms": settings.read_timeout_ms,
            "allow_id_reuse": settings.allow_id_reuse,
            "verified_height": verified_height,
        }
        self._known_epoch = chain.epoch
        try:
            self._native: _native.Connection | None = _native.Connection(json.dumps(config), chain.trust_file)
        except (ValueError, TypeError) as error:
            raise InvalidValueError(f"invalid endpoints or genesis file: {error}") from None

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

    def start_close(self) -> Call[None] | None:
        native = self._native
        self._min_height = self.get_verified_height()
        self._native = None
        if native is None or self.is_inherited:
            return None

        def update_chain(*_: object) -> None:
            self._copy_epochs(native)
            try:
                self.chain.merge_trust_file()
            except (HinterlandError, OSError) as error:
                log_warning(f"the Chain keeps its trusted block: {error}")

        return Call(native.start_close(), update_chain)

    def start_call(
        self, start: Callable[[_native.Connection], _native.Task], parse_reply: ReplyParser[T], item_count: int = 0
    ) -> Call[T]:
        native = self._native
        if native is None or self.is_inherited:
            cause = "belongs to the parent of this forked process" if self.is_inherited else "was closed"
            raise UnavailableError(f"the client's connection {cause}; repeat the call on the client, which is safe")

        def complete_call(value: Json, results: list[_native.ProvenResult]) -> T:
            self._copy_epochs(native)
            return parse_reply(value, results)

        return Call(start(native), complete_call, item_count)

    def _copy_epochs(self, native: _native.Connection) -> None:
        """With the epochs that the client has verified, `verify_receipt` refuses what their restores have abandoned."""
        proofs = list(map(json.loads, native.list_epoch_proofs(self._known_epoch)))
        try:
            for proof in proofs:
                self._known_epoch = max(self._known_epoch, self.chain.add_epoch_proof(proof)[1])
        except HinterlandError as error:
            self._known_epoch = 2**64 - 1
            log_warning(f"the Chain is older than its trust file; load it again: {error}")
