"""Reads a participant's settled trades of one UTC delivery day, with a proof that none is missing.

Any node proves the day's head, and any node that holds the blocks supplies plain trades, which must hash to it.
Blocks that precede the heads are read from the feed.
"""

from bisect import bisect_left
from dataclasses import dataclass
from datetime import UTC, date, datetime, time, timedelta

from hinterland import limits
from hinterland.day_heads import DayHead, ProvenHeads, Settlement, compute_head, verify_heads
from hinterland.encoding import require_type
from hinterland.errors import VerificationError, require_equal
from hinterland.failover import Hedging
from hinterland.reader import Reader, TradeStatus
from hinterland.results import FinalResult
from hinterland.search import ResultSearch
from hinterland.trade import Identity, Trade

# The operators can extend a gate until this long after its delivery starts.
_MAX_GATE_EXTENSION = timedelta(hours=24)
# A node fills a page for up to 250 ms before it sends the first byte.
_PAGE_HEDGING = Hedging(first_delay_s=1)


@dataclass(frozen=True)
class SettledTrades:
    height: int
    """The final block up to which `settlements` is complete."""
    settlements: list[Settlement]
    """In order of execution."""


class SettlementReader(Reader):
    def list_settled_trades(self, participant: str, day: date, height: int | None, deadline: float) -> SettledTrades:
        if height is not None:
            self.get_block(height, deadline)

        def request_heads(node: str) -> tuple[int, ProvenHeads]:
            header, response = self._read_state(node, f"/v1/accounts/{participant}/heads", limits.MAX_HEADS_BYTES)
            return header["height"], verify_heads(header["state_root"], response["proof"], participant)

        # The heads are at or above every verified height, and each link names its height.
        heads_height, proven = self._call_nodes(request_heads, deadline)
        last_height = height or heads_height
        settlements = []
        if day < proven.first_complete_day:
            end_height = min(proven.first_height, last_height + 1)
            settlements += self._read_feed_settlements(participant, day, end_height, deadline)
        if (head := proven.heads.get(day)) and head.first_height <= last_height:
            settlements += self._call_nodes(
                lambda node: self._download_settlements(node, participant, day, head),
                deadline,
                _PAGE_HEDGING,
                self._block_sources,
            )
        return SettledTrades(last_height, [item for item in settlements if item.height <= last_height])

    def find_settled_trade(self, party: str, identity: Identity, day: date, deadline: float) -> TradeStatus:
        """Returns the latest trade with `identity` that settled for delivery on `day`, or its proven absence."""
        trades = self.list_settled_trades(party, day, None, deadline)
        settlement = next((item for item in reversed(trades.settlements) if item.trade.identity == identity), None)
        if settlement is None:
            return TradeStatus("not_settled", height=trades.height)
        trade = settlement.trade
        search = ResultSearch({identity: trade.delivery_start}, range(settlement.height, settlement.height + 1))

        def request_result(node: str) -> FinalResult:
            body = search.create_request(node)
            page = self._request_json(node, "/v1/results/search", limits.MAX_SEARCH_BYTES, body=body)
            for block in page["blocks"][:1]:
                for result in self._verify_results(node, block, Trade.from_json).list_final_results():
                    if (result.trade, result.outcome) == (trade, "settled"):
                        return result
            raise VerificationError(f"the node omits the proven settlement at height {settlement.height}")

        return TradeStatus("settled", result=self._call_nodes(request_result, deadline, failover=self._block_sources))

    def _download_settlements(self, node: str, participant: str, day: date, head: DayHead) -> list[Settlement]:
        settlements: list[Settlement] = []
        from_height, from_index = head.first_height, 0
        while from_height <= head.last_height:
            page = self._request_json(
                node,
                f"/v1/accounts/{participant}/settlements",
                limits.MAX_SETTLEMENT_PAGE_BYTES,
                first_day=day.isoformat(),
                last_day=day.isoformat(),
                from_height=from_height,
                from_index=from_index,
                to_height=head.last_height,
                min_height=self.verified_height,
            )
            page_settlements = [
                Settlement(Trade.from_json(trade), block["height"], block["timestamp_ms"])
                for block in page["blocks"]
                for trade in block["trades"]
            ]
            # Each page passes a block or has a trade, and both are finite.
            if require_type(page["next_height"], int) < from_height + (not page_settlements):
                raise VerificationError(f"the page from height {from_height} makes no progress")
            settlements += page_settlements
            if len(settlements) > head.event_count:
                raise VerificationError(f"the pages have more than the {head.event_count} trades of the head")
            from_height, from_index = page["next_height"], require_type(page["next_index"], int)
        require_equal("the number of settled trades", len(settlements), head.event_count)
        require_equal("the computed head", compute_head(settlements), head)
        return settlements

    def _read_feed_settlements(self, participant: str, day: date, end_height: int, deadline: float) -> list[Settlement]:
        """Returns those below `end_height`. The feed proves each block's results complete."""
        _, directory = self.get_directory(deadline)
        heights = range(directory[participant]["admission_height"] + 1, end_height)

        def find_height(min_time: datetime) -> int:
            def get_time_s(height: int) -> float:
                return self._chain.get_slot_time_s(self.get_block(height, deadline).header["slot"])

            return heights.start + bisect_left(heights, min_time.timestamp(), key=get_time_s)

        midnight = datetime.combine(day, time(), UTC)
        height = find_height(midnight - timedelta(days=self._chain.parameters["delivery_horizon_days"]))
        end_height = find_height(midnight + timedelta(days=1) + _MAX_GATE_EXTENSION)
        settlements = []
        while height < end_height:
            for proof, _ in self.get_feed_page(participant, height, deadline, max_block_count=end_height - height):
                timestamp_ms = round(self._chain.get_slot_time_s(proof.header["slot"]) * 1000)
                settlements += [
                    Settlement(leaf.trade, height, timestamp_ms)
                    for leaf in proof.leaves
                    if leaf.outcome == "settled"
                    and participant in (leaf.trade.buyer, leaf.trade.seller)
                    and leaf.trade.delivery_start.date() == day
                ]
                height += 1
        return settlements
