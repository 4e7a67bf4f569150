"""Which blocks a later block, or a restore of the network, excludes."""

from dataclasses import asdict, dataclass
from typing import Self

from hinterland.encoding import Json

MAX_ANCESTOR_COUNT = 256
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
    block_ids: tuple[str, ...]
    """The ids of `start_block` and of its ancestors that no backup proved final, highest first."""

    @classmethod
    def from_json(cls, value: Json) -> Self:
        start_block = BlockRef(**value["start_block"])
        return cls(value["next_epoch"], start_block, (start_block.id, *value["ancestor_ids"]))

    def get_common_height(self) -> int:
        """Returns a height up to which the abandoned branches have the blocks that remain."""
        return max(self.start_block.height - len(self.block_ids), 0)

    def keeps_position(self, height: int, block_id: str | None) -> bool:
        """Returns whether the block at `height` of a branch from before the restore remains."""
        index = self.start_block.height - height
        return height <= self.get_common_height() or (index >= 0 and self.block_ids[index] == block_id)

    def abandons_block(self, block: BlockRef) -> bool:
        return self.start_block.excludes_block(block) or not self.keeps_position(block.height, block.id)

    def create_commit_vote(self, epoch: int) -> dict[str, Json]:
        """Returns the vote that finalizes `start_block`."""
        block = asdict(self.start_block)
        view, justify_view = ({"term": _RESTORE_TERM, "round": self.next_epoch + offset} for offset in (1, 0))
        return {"epoch": epoch, "view": view, "block": block, "justify_view": justify_view, "justify_block": block}
