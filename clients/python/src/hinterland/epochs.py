"""Finds the latest epoch through any known URL, whatever the role, state and epoch of the node there."""

import math
import time
from threading import Event, Thread

from hinterland.chain import Chain, describe_unimported_restore
from hinterland.encoding import Json
from hinterland.errors import ContradictionError, VerificationError
from hinterland.failover import Hedging, query_nodes
from hinterland.limits import MAX_EPOCHS_BYTES
from hinterland.transport import Transport

_MIN_SEARCH_INTERVAL_S = 2
_SEARCH_TIMEOUT_S = 10
_HEDGING = Hedging(initial_count=64)


class EpochFinder:
    def __init__(self, chain: Chain, transport: Transport) -> None:
        self._chain = chain
        self._transport = transport
        self._thread = Thread()
        self._next_search_at = -math.inf
        self._has_result = Event()
        self._contradiction: ContradictionError | None = None
        # The URLs that have served a restore which contradicts the known epochs.
        self._restored_urls: set[str] = set()

    def add_proofs(self, url: str, proofs: list[Json]) -> None:
        """Verifies `proofs`. A restore of an ended epoch stops the client once f + 1 validators serve it."""
        for proof in proofs:
            try:
                self._chain.add_epoch_proof(proof)
            except VerificationError:
                if "restore" in proof and not self._chain.list_restores(proof["restore"]["next_epoch"] - 1):
                    self._restored_urls.add(url)
                    node_set = self._chain.node_sets[-1]
                    validator_urls = set(map(self._transport.get_url, node_set.list_names("validator")))
                    if len(validator_urls & self._restored_urls.copy()) > node_set.get_fault_tolerance():
                        start_height = int(proof["restore"]["start_block"]["height"])
                        raise ContradictionError(describe_unimported_restore(start_height)) from None
                raise

    def start_search(self) -> None:
        """Starts a search in the background, unless one is running or has just ended."""
        self._raise_contradiction()
        if not self._thread.is_alive() and time.monotonic() >= self._next_search_at:
            self._has_result.clear()
            self._thread = Thread(target=self._search_urls, daemon=True)
            self._thread.start()

    def wait_for_search(self, timeout_s: float) -> None:
        """Waits until the latest search has added an epoch or has ended."""
        self._has_result.wait(timeout_s)
        self._raise_contradiction()

    def _raise_contradiction(self) -> None:
        if self._contradiction:
            raise self._contradiction

    def _search_urls(self) -> None:
        asked_urls: set[str] = set()
        try:
            while urls := [url for url in self._transport.list_urls() if url not in asked_urls]:
                asked_urls.update(urls)
                list(query_nodes(urls, self._fetch_proofs, time.monotonic() + _SEARCH_TIMEOUT_S, _HEDGING))
        except ContradictionError as error:
            self._contradiction = error
        finally:
            self._next_search_at = time.monotonic() + _MIN_SEARCH_INTERVAL_S
            self._has_result.set()

    def _fetch_proofs(self, url: str) -> None:
        """Asks `url` until it has no later proof."""
        while True:
            first_epoch = self._chain.epoch
            response = self._transport.fetch_public_json(f"{url}/v1/epochs?first_epoch={first_epoch}", MAX_EPOCHS_BYTES)
            self.add_proofs(url, response["epoch_proofs"])
            if self._chain.epoch == first_epoch:
                return
            self._has_result.set()
