"""Moves the trusted block forward along one branch, and merges it into the trust file in the background."""

import json
import math
import os
import random
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import asdict
from threading import Lock, Thread

from hinterland.chain import Chain, TrustedBlock
from hinterland.encoding import Json
from hinterland.errors import HinterlandError
from hinterland.failover import Hedging, logger, query_nodes
from hinterland.transport import NodeError
from hinterland.trust_file import lock_trust_file, write_trust_file

# This many nodes, or f + 1 if that is fewer, are asked for the trusted block.
_MAX_WITNESS_COUNT = 3
_LINK_TIMEOUT_S = 2.5
_LINK_RETRY_INTERVAL_S = 2


class TrustKeeper:
    def __init__(self, chain: Chain) -> None:
        self._chain = chain
        self._latest_block: TrustedBlock | None = None
        # Whether this client has seen the nodes serve the trusted block or a descendant.
        self._is_linked = False
        self._next_link_at = -math.inf
        self._process_id = 0
        self._reset_after_fork()
        self._has_warned = False
        if chain.trust_file:
            # The first write reports a failure.
            with suppress(OSError):
                chain.trust_file.parent.mkdir(0o700, parents=True, exist_ok=True)

    def _reset_after_fork(self) -> None:
        """A forked child has none of the threads that write or that hold the locks."""
        if self._process_id != os.getpid():
            self._process_id = os.getpid()
            self._lock = Lock()
            self._write_lock = Lock()
            self._is_write_pending = False

    def record_header(self, header: Json) -> None:
        """Trusts a final block that follows the trusted one without a gap in which the nodes can have restarted."""
        self._reset_after_fork()
        if self._latest_block and header["height"] <= self._latest_block.ref.height:
            return
        block = TrustedBlock.from_header(header)
        with self._lock:
            self._latest_block = block
            # Every block descends from genesis, which no node serves.
            if (trusted := self._chain.trusted_block) and trusted.ref.height:
                self._is_linked |= block.ref == trusted.ref
                has_all_slots = 0 < block.ref.height - trusted.ref.height == block.ref.slot - trusted.ref.slot
                if header["parent_id"] != trusted.ref.id and not (self._is_linked and has_all_slots):
                    return
            self._trust_block(block)

    def link_latest_block(self, verify_block: Callable[[str, int, int], object]) -> None:
        """Trusts the latest block once nodes that have it have shown the trusted block, or have pruned that.

        `verify_block(node, height, min_height)` raises `ContradictionError` for another block than the trusted one.
        """
        trusted, latest = self._chain.trusted_block, self._latest_block
        if not trusted or not latest or latest.ref.height <= trusted.ref.height:
            return
        if time.monotonic() < self._next_link_at:
            return
        node_set = self._chain.node_sets[-1]
        validators = node_set.list_names("validator")
        others = node_set.list_names("archive") + node_set.list_names("producer")
        nodes = random.sample(validators, len(validators)) + others
        required_count = min(_MAX_WITNESS_COUNT, node_set.get_fault_tolerance() + 1)
        has_block: list[bool] = []
        for answer in query_nodes(
            nodes,
            lambda node: verify_block(node, trusted.ref.height, latest.ref.height),
            time.monotonic() + _LINK_TIMEOUT_S,
            Hedging(initial_count=required_count),
        ):
            is_deleted = isinstance(answer.result, NodeError) and answer.result.code in (
                "pruned",
                "storage_unavailable",
            )
            if is_deleted or not isinstance(answer.result, Exception):
                has_block.append(not is_deleted)
            if len(has_block) >= required_count and any(has_block):
                break
        with self._lock:
            if len(has_block) < required_count:
                self._next_link_at = time.monotonic() + _LINK_RETRY_INTERVAL_S
            elif self._chain.trusted_block == trusted:
                self._trust_block(latest)

    def write_file(self) -> None:
        """Merges the epochs and the trusted block into the file, if the block has changed."""
        self._reset_after_fork()
        with self._write_lock:
            with self._lock:
                is_pending, self._is_write_pending = self._is_write_pending, False
            if not is_pending or not (path := self._chain.trust_file):
                return
            try:
                with lock_trust_file(path):
                    blocks = filter(None, (self._chain.merge_trust_file(), self._chain.trusted_block))
                    block = max(blocks, key=lambda block: block.ref.height)
                    proofs = list(map(json.loads, self._chain.epoch_proof_texts))
                    write_trust_file(path, self._chain.id, proofs, {"epoch": block.epoch} | asdict(block.ref))
                self._has_warned = False
            except (OSError, ImportError, HinterlandError) as error:
                if not self._has_warned:
                    logger.warning("the client continues without updating its trust file %s: %s", path, error)
                self._has_warned = True

    def _trust_block(self, block: TrustedBlock) -> None:
        self._chain.trusted_block, self._is_linked = block, True
        if self._chain.trust_file and not self._is_write_pending:
            self._is_write_pending = True
            # The interpreter waits for the write before it exits.
            Thread(target=self.write_file, daemon=False).start()
