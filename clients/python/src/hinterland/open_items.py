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
# A long list is read more rarely, which bounds the load.
_POLL_INTERVAL_S_PER_ITEM = 0.0002
_MAX_POLL_INTERVAL_S = 20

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


def select_agreed_items(lists: list[dict[Identity, OpenItem]], min_count: int) -> list[OpenItem] | None:
    """Takes for each identity a version, or its absence, that `min_count` of `lists` share. `None` if one has none."""
    if len(lists) < min_count:
        return None
    items: list[OpenItem] = []
    for identity in sorted(set[Identity]().union(*lists)):
        versions = [listed.get(identity) for listed in lists]
        for version in versions:
            if versions.count(version) >= min_count:
                items.extend([version] if version else [])
                break
        else:
            return None
    return items


def poll_changes(list_items: Callable[[], list[OpenItem]]) -> Iterator[OpenItemChange]:
    """Yields the differences between consecutive results of `list_items`, indefinitely."""
    previous: dict[Identity, OpenItem] = {}
    while True:
        try:
            current = {item.trade.identity: item for item in list_items()}
        except UnavailableError as error:
            logger.warning("the open items are unavailable: %.1000s", error)
            time.sleep(_MIN_POLL_INTERVAL_S)
            continue
        interval_s = min(max(len(current) * _POLL_INTERVAL_S_PER_ITEM, _MIN_POLL_INTERVAL_S), _MAX_POLL_INTERVAL_S)
        next_poll_at = time.monotonic() + interval_s
        for identity, item in current.items():
            if previous.pop(identity, None) != item:
                yield OpenItemChange("mismatch" if item.differing_fields else "pending", item)
        yield from (OpenItemChange("closed", item) for item in previous.values())
        previous = current
        time.sleep(max(next_poll_at - time.monotonic(), 0))
