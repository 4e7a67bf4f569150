"""Finds the latest epoch through any known URL, whatever the role, state and epoch of the node there."""

import math
import time
from threading import Event, Thread

from hinterland.chain import Chain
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

    def start_search(self) -> None:
        """Starts a search in the background, unless one is running or has just ended."""
        if not self._thread.is_alive() and time.monotonic() >= self._next_search_at:
            self._has_result.clear()
            self._thread = Thread(target=self._search_urls, daemon=True)
            self._thread.start()

    def wait_for_search(self, timeout_s: float) -> None:
        """Waits until the latest search has added an epoch or has ended."""
        self._has_result.wait(timeout_s)

    def _search_urls(self) -> None:
        asked_urls: set[str] = set()
        try:
            while urls := [url for url in self._transport.list_urls() if url not in asked_urls]:
                asked_urls.update(urls)
                list(query_nodes(urls, self._fetch_proofs, time.monotonic() + _SEARCH_TIMEOUT_S, _HEDGING))
        finally:
            self._next_search_at = time.monotonic() + _MIN_SEARCH_INTERVAL_S
            self._has_result.set()

    def _fetch_proofs(self, url: str) -> None:
        """Asks `url` until it has no later proof."""
        while True:
            first_epoch = len(self._chain.epoch_proof_texts)
            response = self._transport.fetch_public_json(f"{url}/v1/epochs?first_epoch={first_epoch}", MAX_EPOCHS_BYTES)
            for proof in response["epoch_proofs"]:
                self._chain.add_epoch_proof(proof)
            if len(self._chain.epoch_proof_texts) == first_epoch:
                return
            self._has_result.set()
