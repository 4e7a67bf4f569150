"""A participant's pending confirmations, in both directions."""

from dataclasses import dataclass
from typing import Self

from hinterland.encoding import Json, require_type
from hinterland.trade import Trade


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
