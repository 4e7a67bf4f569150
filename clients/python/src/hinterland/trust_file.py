"""The location and the format of the trust file, which the Rust client and the `hinterland` command write."""

import json
import os
from pathlib import Path

from hinterland import formats
from hinterland.encoding import Json
from hinterland.errors import require_equal

_FORMAT_VERSION = 1


def find_trust_file(genesis_file: Path, chain_id: bytes) -> Path | None:
    """Returns a path in the devnet of `genesis_file`, or else in the user's state directory, unless it is off."""
    if os.environ.get("HINTERLAND_TRUST_FILE") == "off":
        return None
    if os.path.exists(genesis_file.with_name("devnet.json")):
        return genesis_file.absolute().with_name("trust.json")
    state_homes = map(
        Path, (os.environ.get("XDG_STATE_HOME", ""), os.path.expanduser("~/.local/state"), "/.local/state")
    )
    paths = (home / f"hinterland/trust/{chain_id.hex()}.json" for home in state_homes if home.is_absolute())
    return next(paths)


def read_trust_file(path: Path, chain_id: bytes) -> tuple[list[Json], Json]:
    """Returns the unverified `epoch_proofs`, and `latest_block` or `None`."""
    if not os.path.exists(path):
        return [], None
    content = json.loads(path.read_bytes())
    formats.validate_trust_file(content)
    require_equal("format_version", content["format_version"], _FORMAT_VERSION)
    require_equal("chain_id", content["chain_id"], chain_id.hex())
    return content["epoch_proofs"], content.get("latest_block")
