"""A position in a participant's feed."""

import re
from dataclasses import dataclass
from typing import Self

from hinterland.errors import CursorMismatchError, InvalidValueError


@dataclass(frozen=True, slots=True)
class FeedCursor:
    """The end of a block, written as `HEIGHT:BLOCK_ID` or `HEIGHT`."""

    height: int
    block_id: str | None = None

    @classmethod
    def parse(cls, text: str) -> Self:
        match = re.fullmatch("([0-9]+)(?::([0-9a-f]{64}))?", text)
        if not match or (match[2] and int(match[1]) == 0):
            raise InvalidValueError(f"cursor is {text!r}, expected HEIGHT:BLOCK_ID or a height")
        return cls(int(match[1]), match[2])

    def __str__(self) -> str:
        return f"{self.height}:{self.block_id}" if self.block_id else str(self.height)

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
