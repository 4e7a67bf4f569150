"""A position in a participant's feed."""

import re
from dataclasses import dataclass
from typing import Self

from hinterland.chain import Chain
from hinterland.errors import CursorMismatchError, InvalidValueError


@dataclass(frozen=True, slots=True)
class FeedCursor:
    """The end of a block, written as `HEIGHT[:BLOCK_ID][@EPOCH]`. `epoch` names the branch of a restored chain."""

    height: int
    block_id: str | None = None
    epoch: int = 0

    @classmethod
    def parse(cls, text: str) -> Self:
        match = re.fullmatch("([0-9]+)(?::([0-9a-f]{64}))?(?:@([0-9]+))?", text)
        if not match or (match[2] and int(match[1]) == 0):
            raise InvalidValueError(f"cursor is {text!r}, expected HEIGHT:BLOCK_ID or a height, and perhaps @EPOCH")
        return cls(int(match[1]), match[2], int(match[3] or 0))

    @classmethod
    def for_block(cls, chain: Chain, height: int, block_id: str | None = None) -> Self:
        """Returns a cursor on the latest known branch of `chain`."""
        earlier = [restore for restore in chain.list_restores() if not restore.keeps_position(height, block_id)]
        return cls(height, block_id, earlier[-1].next_epoch if earlier else 0)

    def __str__(self) -> str:
        return f"{self.height}{f':{self.block_id}' if self.block_id else ''}{f'@{self.epoch}' if self.epoch else ''}"

    def check_restores(self, chain: Chain) -> None:
        """Refuses a cursor whose block a known restore may have abandoned."""
        if chain.is_abandoned_epoch(self.epoch):
            raise self._create_error(f"a restore has abandoned epoch {self.epoch}")
        restores = chain.list_restores(self.epoch)
        if heights := [it.common_height for it in restores if not it.keeps_position(self.height, self.block_id)]:
            raise CursorMismatchError(
                f"cursor {self} is from before a restore of the network, which may have abandoned its block. Continue "
                f"from your latest stored cursor at or below height {min(heights)} that is accepted, or else from 0, "
                "and undo the blocks after it",
                min(heights),
            )

    def check_block(self, block_id: str) -> None:
        """Compares the cursor with `block_id`, which is that of the final block at its height."""
        if self.block_id not in (None, block_id):
            raise self._create_error(f"it has block {block_id} at that height")

    def check_height(self, current_height: int) -> None:
        """Compares the cursor with `current_height`, which no block that was final before has exceeded."""
        if self.height > current_height:
            raise self._create_error(f"it ends at height {current_height}")

    def _create_error(self, reason: str) -> CursorMismatchError:
        return CursorMismatchError(
            f"the chain does not contain the block of cursor {self}: {reason}. "
            "The network was restored from an earlier backup, or the cursor is from another chain. "
            "With a new Client, continue from the latest earlier cursor that is accepted, and undo the blocks after it"
        )
