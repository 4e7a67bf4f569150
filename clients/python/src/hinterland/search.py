"""The progress of a search of the nodes' stored blocks, for final results that no trade index returns.

A result has a proof, and its absence has none. So a range of heights is confirmed only by f + 1 validators or by all
of at least two archives. Several threads update one search, and a read that times out loses no progress.
"""

from dataclasses import dataclass, field
from datetime import datetime
from threading import Lock

from hinterland.encoding import Json
from hinterland.results import FinalResult
from hinterland.trade import Identity

MAX_SEARCHED_TRADES = 500
# One archive's word proves no absence, and validators prune only if there are this many.
MIN_ARCHIVE_COUNT = 2


@dataclass
class ResultSearch:
    deliveries: dict[Identity, datetime | None]
    """The delivery to find for each identity, or `None` for the latest. One party is the signer or the buyer of all."""
    heights: range
    results: dict[Identity, FinalResult] = field(default_factory=dict)
    node_heights: dict[str, int] = field(default_factory=dict)
    """The lowest height that each node claims to have searched."""
    _lock: Lock = field(default_factory=Lock)

    def get_node_height(self, node: str) -> int:
        return self.node_heights.get(node, self.heights.stop)

    def create_request(self, node: str) -> Json:
        """Returns the body for the next page of `node`, or `None` if that node has decided every identity."""
        end_height = self.get_node_height(node)
        trades = [
            {"buyer": buyer, "seller": seller, "trade_id": trade_id}
            | ({"delivery_start": delivery.isoformat()} if delivery else {})
            for (buyer, seller, trade_id), delivery in self.list_open_queries(end_height)
        ]
        return {"trades": trades, "from_height": self.heights.start, "end_height": end_height} if trades else None

    def list_open_queries(self, height: int) -> list[tuple[Identity, datetime | None]]:
        """Returns those of `deliveries` that a search down to `height` leaves undecided."""
        return [
            (identity, delivery)
            for identity, delivery in self.deliveries.items()
            if height > self.heights.start
            and not ((result := self.results.get(identity)) and (delivery or result.height >= height))
        ]

    def record_result(self, result: FinalResult) -> None:
        identity = result.trade.identity
        if identity in self.deliveries and self.deliveries[identity] in (None, result.trade.delivery_start):
            with self._lock:
                self.results[identity] = max(self.results.get(identity, result), result, key=lambda item: item.height)
