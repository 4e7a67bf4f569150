"""The location, the format and the lock of the trust file, which the `hinterland` command shares."""

import json
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from hinterland import formats
from hinterland.encoding import Json
from hinterland.errors import require_equal

_FORMAT_VERSION = 1
# A paused process may hold the lock.
_LOCK_TIMEOUT_S = 2
_LOCK_RETRY_DELAY_S = 0.005


def find_trust_file(genesis_file: Path, chain_id: bytes) -> Path | None:
    """Returns a path in the devnet of `genesis_file`, or else in the user's state directory, if there is one."""
    if os.path.exists(genesis_file.with_name("devnet.json")):
        return genesis_file.absolute().with_name("trust.json")
    state_homes = map(Path, (os.environ.get("XDG_STATE_HOME", ""), os.path.expanduser("~/.local/state")))
    paths = (home / f"hinterland/trust/{chain_id.hex()}.json" for home in state_homes if home.is_absolute())
    return next(paths, None)


def read_trust_file(path: Path, chain_id: bytes) -> tuple[list[Json], Json]:
    """Returns the unverified `epoch_proofs`, and `latest_block` or `None`."""
    if not os.path.exists(path):
        return [], None
    content = json.loads(path.read_bytes())
    formats.validate_trust_file(content)
    require_equal("format_version", content["format_version"], _FORMAT_VERSION)
    require_equal("chain_id", content["chain_id"], chain_id.hex())
    return content["epoch_proofs"], content.get("latest_block")


def write_trust_file(path: Path, chain_id: bytes, epoch_proofs: list[Json], latest_block: Json) -> None:
    """Replaces the file atomically. The caller holds `lock_trust_file`."""
    content = {"format_version": _FORMAT_VERSION, "chain_id": chain_id.hex()}
    temporary_path = Path(f"{path}.tmp")
    with temporary_path.open("w") as file:
        print(json.dumps(content | {"epoch_proofs": epoch_proofs, "latest_block": latest_block}), file=file, flush=True)
        os.fsync(file)
    temporary_path.replace(path)
    directory = os.open(path.parent, os.O_RDONLY)
    try:
        os.fsync(directory)
    finally:
        os.close(directory)


@contextmanager
def lock_trust_file(path: Path) -> Iterator[None]:
    # Only writers need a POSIX system.
    import fcntl

    deadline = time.monotonic() + _LOCK_TIMEOUT_S
    with open(f"{path}.lock", "a") as lock:
        while True:
            try:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            except BlockingIOError:
                if time.monotonic() >= deadline:
                    raise
                time.sleep(_LOCK_RETRY_DELAY_S)
        try:
            yield
        finally:
            # A forked child shares the descriptor, so closing it may not release the lock.
            fcntl.flock(lock, fcntl.LOCK_UN)
