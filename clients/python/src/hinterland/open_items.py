"""A participant's pending confirmations, in both directions."""

import logging
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Self

from hinterland.encoding import Json, require_type
from hinterland.errors import UnavailableError
from hinterland.trade import Identity, Trade

_MIN_POLL_INTERVAL_S = 2
# The interval is at least this many times the duration of a poll, which bounds the load of a long list.
_POLL_PAUSE_FACTOR = 10

logger = logging.getLogger("hinterland")


@dataclass(frozen=True, slots=True)
class OpenItem:
    """A pending confirmation, as a node reports it. It has no proof."""

    submitter: str
    """The party that has confirmed `trade`."""
    trade: Trade
    refused_trade: Trade | None = None
    """The other party's latest terms that got `mismatch`. The ledger never settles them by itself."""

    @classmethod
    def from_json(cls, value: Json) -> Self:
        refused_trade = None if value["refused_trade"] is None else Trade.from_json(value["refused_trade"])
        return cls(require_type(value["submitter"], str), Trade.from_json(value["trade"]), refused_trade)

    @property
    def differing_fields(self) -> list[str]:
        """The fields in which `refused_trade` differs from `trade`."""
        refused = (self.refused_trade or self.trade).to_json()
        return [field for field, value in self.trade.to_json().items() if refused[field] != value]

    @property
    def action_required_by(self) -> list[str]:
        """The other party, or both parties while they disagree."""
        other_party = self.trade.seller if self.submitter == self.trade.buyer else self.trade.buyer
        return [other_party, self.submitter] if self.differing_fields else [other_party]


@dataclass(frozen=True, slots=True)
class OpenItemChange:
    """A difference between two reads of the open items. It has no proof."""

    status: str
    """`pending`, `mismatch` while the parties disagree, or `closed` after a final result or a rotation."""
    item: OpenItem


def select_agreed_items(lists: list[dict[Identity, OpenItem]]) -> list[OpenItem] | None:
    """Takes for each identity the first version, or absence, that two of `lists` share. `None` if one has none."""
    if len(lists) < 2:
        return None
    items: list[OpenItem] = []
    for identity in sorted(lists[0].keys() | lists[1].keys()):
        versions = [listed.get(identity) for listed in lists]
        repeated = [version for index, version in enumerate(versions) if version in versions[:index]]
        if not repeated:
            return None
        items.extend(filter(None, repeated[:1]))
    return items


def poll_changes(list_items: Callable[[], list[OpenItem]]) -> Iterator[OpenItemChange]:
    """Yields the differences between consecutive results of `list_items`, indefinitely."""
    previous: dict[Identity, OpenItem] = {}
    while True:
        start = time.monotonic()
        try:
            current = {item.trade.identity: item for item in list_items()}
        except UnavailableError as error:
            logger.warning("the open items are unavailable: %.1000s", error)
            time.sleep(_MIN_POLL_INTERVAL_S)
            continue
        next_poll_at = start + max(_MIN_POLL_INTERVAL_S, (time.monotonic() - start) * _POLL_PAUSE_FACTOR)
        for identity, item in current.items():
            if previous.pop(identity, None) != item:
                yield OpenItemChange("mismatch" if item.differing_fields else "pending", item)
        yield from (OpenItemChange("closed", item) for item in previous.values())
        previous = current
        time.sleep(max(next_poll_at - time.monotonic(), 0))
