"""Finds out whether the operators have cancelled a settled trade, which its receipt does not show."""

from hinterland.reader import Reader
from hinterland.results import FinalResult


class CancellationChecker:
    """Reads each party's cancellations at most once, so it serves one lookup or one submission."""

    def __init__(self, reader: Reader, signer_name: str) -> None:
        self._reader = reader
        self._signer_name = signer_name
        self._read_parties: set[str] = set()
        self._locations: set[tuple[int, int]] = set()
        self._last_cancellation_height: int | None = None

    def read_outcome(self, result: FinalResult, deadline: float) -> str:
        """Returns `cancelled`, or else the outcome of `result`."""
        if result.outcome != "settled":
            return result.outcome
        party = result.trade.seller if result.trade.seller == self._signer_name else result.trade.buyer
        last_height = self._last_cancellation_height
        if party not in self._read_parties and (last_height is None or result.height < last_height):
            items, last_height = self._reader.list_cancellations(party, deadline, needs_trades=False)
            self._locations.update((item.settlement_height, item.leaf_index) for item in items)
            self._last_cancellation_height = last_height
            self._read_parties.add(party)
        return "cancelled" if (result.height, result.leaf_index) in self._locations else "settled"
