"""Which blocks a later block, or a restore of the network, excludes."""

from dataclasses import asdict, dataclass
from typing import Self

from hinterland.encoding import Json

MAX_ANCESTOR_COUNT = 512
MAX_RESTORE_EPOCH = 2**31 - 1
_RESTORE_TERM = 2**53 - 1


@dataclass(frozen=True, slots=True)
class BlockRef:
    height: int
    slot: int
    id: str

    def excludes_block(self, block: Self) -> bool:
        """Returns whether `block` can be neither this block nor an ancestor. Each height has a later slot."""
        return block != self and not 0 < self.height - block.height <= self.slot - block.slot


@dataclass(frozen=True, slots=True)
class Restore:
    """Ends an epoch at `start_block`, and abandons every block and epoch that does not lead to that block."""

    next_epoch: int
    start_block: BlockRef
    ancestors: tuple[BlockRef, ...]
    """Ancestors of `start_block` at whose heights, or in whose slots, other blocks may have become final."""
    common_height: int
    """A height up to which the abandoned branches have the blocks that remain."""

    @classmethod
    def from_json(cls, value: Json) -> Self:
        ancestors = tuple(BlockRef(**ancestor) for ancestor in value["ancestors"])
        return cls(value["next_epoch"], BlockRef(**value["start_block"]), ancestors, value["common_height"])

    def abandons_block(self, block: BlockRef) -> bool:
        return self.start_block.excludes_block(block) or any(
            it.excludes_block(block) if block.height <= it.height else block.excludes_block(it) for it in self.ancestors
        )

    def create_commit_vote(self, epoch: int) -> dict[str, Json]:
        """Returns the vote that finalizes `start_block`."""
        block = asdict(self.start_block)
        view, justify_view = ({"term": _RESTORE_TERM, "round": self.next_epoch + offset} for offset in (1, 0))
        return {"epoch": epoch, "view": view, "block": block, "justify_view": justify_view, "justify_block": block}
