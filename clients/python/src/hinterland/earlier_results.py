"""Finds the trades whose identity has had a final result with an earlier delivery.

Only such a trade can settle as a second one under a reused `trade_id`. The ledger itself refuses or recognises every
other trade whose identity has a result.
"""

import time
from collections.abc import Callable, Sequence
from contextlib import closing
from dataclasses import dataclass
from datetime import datetime
from itertools import groupby

from hinterland.encoding import Json, require_type
from hinterland.errors import VerificationError, require_equal
from hinterland.failover import query_nodes
from hinterland.results import FinalResult
from hinterland.trade import Trade

# A request with this many of the longest ids is below the nodes' limit on a body.
MAX_LOOKUP_TRADES = 500
# How long the first answer waits for a second one, with which one faulty node cannot hide a result.
_GRACE_PERIOD_S = 3
_PROOF_RETRY_DELAY_S = 0.2


@dataclass(frozen=True)
class _Claim:
    """A node's word on the latest result of the trade at `index`."""

    height: int
    leaf_index: int
    index: int
    is_earlier: bool


class IdentityLookup:
    """The lookup of up to `MAX_LOOKUP_TRADES` trades. Several threads ask different nodes."""

    def __init__(
        self,
        trades: Sequence[Trade],
        post_lookup: Callable[[str, Json], Json],
        fetch_results: Callable[[str, int, list[int]], list[FinalResult]],
    ) -> None:
        self._trades = trades
        self._post_lookup = post_lookup
        self._fetch_results = fetch_results
        self._claims: dict[str, list[_Claim]] = {}
        self._proven: list[tuple[int, FinalResult]] = []
        self._unproven_nodes: set[str] = set()

    def query_node(self, node: str) -> str:
        """Proves the claims of `node` about each trade for which any node has shown an earlier result.

        A node may show an old result of a reused identity, so the later one of another node counts too.
        """
        if node not in self._claims:
            self._claims[node] = self._fetch_claims(node)
        suspected = {claim.index for claims in self._claims.copy().values() for claim in claims if claim.is_earlier}
        known = {(index, result.height) for index, result in self._proven.copy()}
        claims = [it for it in self._claims[node] if it.index in suspected and (it.index, it.height) not in known]
        try:
            self._prove_claims(node, claims)
        except Exception:
            self._claims.pop(node, None)
            self._unproven_nodes.add(node)
            raise
        self._unproven_nodes.discard(node)
        return node

    def query_second_node(self, first_node: str, nodes: list[str]) -> bool:
        """Asks the other `nodes` until one answers, and again while one has an unproven claim.

        Returns false if the grace period passes.
        """

        def request(node: str) -> None:
            self.query_node(node)
            self.query_node(first_node)

        other_nodes = [node for node in nodes if node != first_node]
        deadline = time.monotonic() + _GRACE_PERIOD_S
        while True:
            with closing(query_nodes(other_nodes, request, deadline)) as answers:
                has_answer = any(answer.result is None for answer in answers)
            other_nodes = list(self._unproven_nodes.copy())
            if not other_nodes or time.monotonic() >= deadline:
                return has_answer or time.monotonic() < deadline
            time.sleep(_PROOF_RETRY_DELAY_S)

    def list_earlier_results(self) -> dict[Trade, FinalResult]:
        latest = dict(sorted(self._proven.copy(), key=lambda item: item[1].height))
        pairs = ((self._trades[index], result) for index, result in latest.items())
        return {trade: result for trade, result in pairs if result.trade.delivery_start < trade.delivery_start}

    def _fetch_claims(self, node: str) -> list[_Claim]:
        groups = [
            {"buyer": buyer, "seller": seller, "trade_ids": [trade.trade_id for trade in trades]}
            for (buyer, seller), trades in groupby(self._trades, key=lambda trade: (trade.buyer, trade.seller))
        ]
        claims: list[_Claim] = []
        for item in self._post_lookup(node, {"groups": groups})["results"]:
            height, leaf_index, index = (require_type(item[name], int) for name in ("height", "leaf_index", "index"))
            if not (claims[-1].index if claims else -1) < index < len(self._trades):
                raise VerificationError("index does not increase within the request")
            delivery_start = datetime.fromisoformat(item["delivery_start"])
            claims.append(_Claim(height, leaf_index, index, delivery_start < self._trades[index].delivery_start))
        return claims

    def _prove_claims(self, node: str, claims: list[_Claim]) -> None:
        for height, group in groupby(sorted(claims, key=lambda claim: claim.height), key=lambda claim: claim.height):
            block_claims = list(group)
            leaf_indexes = sorted({claim.leaf_index for claim in block_claims})
            results = dict(zip(leaf_indexes, self._fetch_results(node, height, leaf_indexes), strict=True))
            for claim in block_claims:
                result = results[claim.leaf_index]
                require_equal("the trade's identity", result.trade.identity, self._trades[claim.index].identity)
                self._proven.append((claim.index, result))
