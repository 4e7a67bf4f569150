"""Verified reads at monotonic heights. Each `deadline` is a value of `time.monotonic`.

The requests of one read run in several threads.
"""

import json
import math
import re
import time
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import cache
from threading import Lock
from typing import TypeVar
from urllib.parse import quote

from hinterland import limits
from hinterland.accounts import (
    Account,
    AccountList,
    verify_account,
    verify_account_list,
    verify_directory,
    verify_positions,
    verify_settings,
)
from hinterland.books import Book, Cancellation, verify_book, verify_cancellations
from hinterland.chain import Chain, FinalBlock
from hinterland.current_height import HeightSynchronizer
from hinterland.cursor import FeedCursor
from hinterland.earlier_results import MAX_LOOKUP_TRADES, IdentityLookup
from hinterland.encoding import Json, require_type
from hinterland.epochs import EpochFinder
from hinterland.errors import AccessDeniedError, KeyRefusedError, UnavailableError, VerificationError, require_equal
from hinterland.failover import DEFAULT_HEDGING, Failover, Hedging, TokenExpiryError, UnconfirmedError
from hinterland.open_items import OpenItem, select_agreed_items
from hinterland.results import Confirmation, FinalResult, ProvenResults, TradeParser, verify_receipt
from hinterland.search import MIN_ARCHIVE_COUNT, ResultSearch
from hinterland.trade import Identity, Trade
from hinterland.transport import TOKEN_LIFETIME_S, NodeError, Transport
from hinterland.trust import TrustKeeper

T = TypeVar("T")

# How long after its gate closure the ledger retains a final result.
_RESULT_RETENTION_S = 3600
# A read synchronizes the height if the latest verified block is older than this.
_MAX_BLOCK_AGE_S = 2
# Feed pages from more blocks ago are history.
_MAX_RECENT_BLOCK_COUNT = 8
# Bounds the requests that wait for a block while the chain is stalled.
_MAX_FEED_REQUEST_COUNT = 8
# After a shorter page that omits final blocks, another node gets the next request.
_MIN_PAGE_BLOCKS = 100


@dataclass(frozen=True)
class TradeStatus:
    status: str
    """A final outcome, `pending` or `unknown`. A lookup with a day gives `settled` or `not_settled`.

    A settled trade that the operators have reversed is `cancelled`, with the original `result`.
    """
    result: FinalResult | None = None
    pending: Confirmation | None = None
    height: int | None = None
    """The final block up to which `not_settled` holds."""

    @property
    def is_proven(self) -> bool:
        """`pending` and `unknown` rest on the word of the nodes that were asked."""
        return self.status not in ("pending", "unknown")


class Reader:
    def __init__(self, chain: Chain, transport: Transport, verified_height: int) -> None:
        self.verified_height = verified_height
        self.settings: dict[str, Json] = {
            "zones": chain.zones,
            "peak_price_limit": chain.parameters["price_limit"],
            "peak_quantity_limit": chain.parameters["quantity_limit"],
        }
        """The zones and the limits on a batch's trades, from the latest verified directory. They only grow."""
        self._settings_height = 0
        # The latest header that this reader has verified itself. The caller's `verified_height` can be greater.
        self._header_height = 0
        self._header_time_s = -math.inf
        # Such an answer may be from a block after `verified_height`.
        self._has_unproven_answer = False
        self._lock = Lock()
        self._chain = chain
        self._transport = transport
        self.trust = TrustKeeper(chain)
        self._epoch_finder = EpochFinder(chain, transport)
        self._failover = Failover(chain, self._epoch_finder.start_search, "validator", "archive", "producer", "leader")
        self._validators = Failover(chain, self._epoch_finder.start_search, "validator")
        # Only archives and producers index old blocks by member.
        self._block_sources = Failover(chain, self._epoch_finder.start_search, "archive", "producer", "validator")
        self._archives = Failover(chain, self._epoch_finder.start_search, "archive")
        self._archives_and_producers = Failover(chain, self._epoch_finder.start_search, "archive", "producer")

    def check_directory(self, signer_name: str, check: Callable[[Json, dict[str, Json]], T], deadline: float) -> T:
        """Applies `check` to the result of `get_directory`.

        A node may not have published a change that is already final, so after a `ValueError` or a refused token this
        synchronizes the height and applies `check` again.
        """
        with suppress(ValueError, AccessDeniedError):
            return check(*self.get_directory(deadline))
        self.synchronize_height(deadline)
        try:
            header, directory = self.get_directory(deadline)
        except KeyRefusedError as error:
            raise KeyRefusedError(f"the nodes refuse the public key of {signer_name}: {error}") from None
        return check(header, directory)

    def get_directory(self, deadline: float) -> tuple[Json, dict[str, Json]]:
        """Returns a final header, and the entries of its directory by name."""
        return self._call_nodes(self._read_directory, deadline)

    def synchronize_height(self, deadline: float, *, is_repeated: bool = True) -> int:
        """Verifies and returns a height that no block that is already final exceeds."""

        def verify_height(height: int, node: str) -> None:
            if height > self._header_height:
                self._record_header(node, self._fetch_block(node, height).header)

        synchronizer = HeightSynchronizer(self._chain, self._transport, verify_height, self._epoch_finder, deadline)
        height = synchronizer.run(is_repeated=is_repeated)
        self._has_unproven_answer = False
        self.trust.link_latest_block(self._fetch_block)
        return height

    def refresh_height(self, deadline: float, *, is_forced: bool = False) -> None:
        """Synchronizes the height if that is possible in half of the remaining time, unless it is recent."""
        is_recent = abs(self._transport.get_time_s() - self._header_time_s) <= _MAX_BLOCK_AGE_S
        if is_forced or self._has_unproven_answer or not is_recent:
            with suppress(UnavailableError):
                self.synchronize_height((time.monotonic() + deadline) / 2, is_repeated=False)

    def check_cursor_height(self, cursor: FeedCursor, deadline: float) -> None:
        """Raises `CursorMismatchError` if a quorum shows that the chain ends before `cursor`."""
        with suppress(UnavailableError):
            height = self.synchronize_height(deadline, is_repeated=False)
            cursor.check_restores(self._chain)
            cursor.check_height(height)

    def get_account(self, participant: str, deadline: float, *, with_positions: bool) -> Account:
        def request_account(node: str) -> Account:
            header, response = self._read_state(node, f"/v1/accounts/{participant}", limits.MAX_PROOF_BYTES)
            return verify_account(header, response, participant, None)

        def request_positions(node: str) -> Account:
            self._read_directory(node)
            zones = self.settings["zones"]
            max_bytes = limits.get_max_positions_bytes(self._chain, len(zones))
            header, response = self._read_state(node, f"/v1/accounts/{participant}/positions", max_bytes)
            return verify_account(header, response, participant, verify_positions(zones, response))

        return self._call_nodes(request_positions if with_positions else request_account, deadline)

    def get_book(self, participant: str, deadline: float, *, with_paid: bool) -> Book:
        def request(node: str) -> Book:
            path = f"/v1/accounts/{participant}/book"
            parameter = "true" if with_paid else "false"
            header, response = self._read_state(node, path, limits.MAX_BOOK_BYTES, with_paid_obligations=parameter)
            return verify_book(self._chain.id, header, response, participant, with_paid=with_paid)

        return self._call_nodes(request, deadline)

    def list_cancellations(
        self, participant: str, deadline: float, *, needs_trades: bool
    ) -> tuple[list[Cancellation], int]:
        """Also returns the height of the latest block that has cancelled anyone's trade."""

        def request(node: str) -> tuple[list[Cancellation], int]:
            path = f"/v1/accounts/{participant}/book"
            header, response = self._read_state(node, path, limits.MAX_BOOK_BYTES, with_cancellations="true")
            verify_book(self._chain.id, header, response, participant, with_paid=False)
            items = verify_cancellations(response["book"], response["cancellations"], needs_trades=needs_trades)
            return items, response["proof"]["last_cancellation_height"]

        return self._call_nodes(request, deadline)

    def list_accounts(self, deadline: float) -> AccountList:
        def request(node: str) -> AccountList:
            return verify_account_list(*self._read_state(node, "/v1/accounts", limits.MAX_ACCOUNTS_BYTES))

        return self._call_nodes(request, deadline)

    def get_block(self, height: int, deadline: float) -> FinalBlock:
        """Waits for `height`, and returns its block."""
        return self._call_nodes(lambda node: self._fetch_block(node, height), deadline)

    def find_trade(self, identity: Identity, deadline: float, terms: Trade | None = None) -> TradeStatus:
        """Returns the latest trade with `identity`. An archive's result of `terms` needs no other archive's answer.

        A receipt proves a result, but not that it is the latest: an identity can be reused once the ledger no longer
        retains its result. Any answer but a retained result needs f + 1 validators.
        """
        status, old_results = self._ask_validators(identity, deadline)
        if status:
            return status
        answered_archives: set[str] = set()

        def request_archive(node: str) -> None:
            if result := self._read_trade(node, identity).result:
                old_results[node] = result
                if result.trade == terms or self._is_retained_now(result.trade):
                    return
            answered_archives.add(node)
            if missing_archives := set(self._chain.node_sets[-1].list_names("archive")) - answered_archives:
                raise UnconfirmedError(f"{sorted(missing_archives)} may have a later result")

        is_confirmed = self._includes_honest_validator(old_results.copy())
        if not is_confirmed and (archives := self._archives.list_nodes()):
            self._call_nodes(request_archive, deadline, Hedging(initial_count=len(archives)), self._archives)
        elif not is_confirmed and self._may_have_dropped_results():
            search = ResultSearch({identity: None}, range(1, self.verified_height + 1))
            self.search_results(search, deadline)
            if result := search.results.get(identity):
                return TradeStatus(result.outcome, result=result)
        latest = max(old_results.copy().values(), key=lambda result: result.height, default=None)
        return TradeStatus(latest.outcome, result=latest) if latest else TradeStatus("unknown")

    def search_results(self, search: ResultSearch, deadline: float) -> None:
        """Continues `search` until its `results` are complete."""

        def is_complete() -> bool:
            validators = self._select_validators(self._validators.list_nodes())
            heights = sorted(map(search.get_node_height, validators))[self._get_agreement_count() - 1 :]
            archive_heights = sorted(map(search.get_node_height, self._archives.list_nodes()))[MIN_ARCHIVE_COUNT - 1 :]
            return not search.list_open_queries(min([*heights, max(archive_heights, default=search.heights.stop)]))

        def request(node: str) -> None:
            while body := search.create_request(node):
                page = self._request_json(node, "/v1/results/search", limits.MAX_SEARCH_BYTES, body=body)
                if require_type(page["end_height"], int) >= body["end_height"]:
                    raise VerificationError("end_height does not decrease")
                for block in page["blocks"]:
                    for result in self._verify_results(node, block, Trade.from_json).list_final_results():
                        search.record_result(result)
                search.node_heights[node] = page["end_height"]
            if not is_complete():
                raise UnconfirmedError("old results cannot be determined until further nodes have searched the blocks")

        # Faulty nodes cannot occupy all requests.
        max_count = self._get_agreement_count() + len(self._archives_and_producers.list_nodes())
        self._call_nodes(request, deadline, Hedging(max_count=max_count), self._block_sources)

    def find_pending(self, identity: Identity, deadline: float) -> Confirmation | None:
        status, _ = self._ask_validators(identity, deadline)
        return status.pending if status else None

    def list_open_items(self, participant: str, deadline: float, *, waits_for_copies: bool = False) -> list[OpenItem]:
        """The items have no proof, so f + 1 validators must agree on each one, or on its absence."""
        path = f"/v1/accounts/{participant}/open-items"
        lists: dict[str, dict[Identity, OpenItem]] = {}
        # The lists share their equal items.
        parse_item = cache(lambda text: OpenItem.from_json(json.loads(text)))

        def request(node: str) -> list[OpenItem]:
            items: dict[Identity, OpenItem] = {}
            cursor: str | None = "0-0"
            while cursor is not None:
                options = {"cursor": require_type(cursor, str), "min_height": self.verified_height}
                page = self._request_json(node, path, limits.MAX_OPEN_ITEMS_BYTES, **options)
                for item in map(parse_item, map(json.dumps, page["open_items"])):
                    if participant not in (item.trade.buyer, item.trade.seller):
                        raise VerificationError(f"{participant} is no party to open item {item.trade.identity}")
                    # A confirmation that is replaced between two pages is in both.
                    items[item.trade.identity] = item
                cursor = page["next_cursor"]
            lists[node] = items
            current_lists = [lists[name] for name in self._select_validators(lists.copy())]
            if (agreed_items := select_agreed_items(current_lists, self._get_agreement_count())) is None:
                raise UnconfirmedError("its open items are not confirmed by f + 1 validators")
            return agreed_items

        self._has_unproven_answer = True
        hedging = Hedging(initial_count=self._get_agreement_count(), waits_for_copies=waits_for_copies)
        return self._call_nodes(request, deadline, hedging, self._validators)

    def get_results(
        self, height: int, leaf_indexes: list[int], deadline: float, parse_trade: TradeParser
    ) -> list[FinalResult]:
        """Returns the final results at `leaf_indexes`, which must be sorted. It asks each node once."""

        def request(node: str) -> list[FinalResult]:
            return self._fetch_results(node, height, leaf_indexes, parse_trade)

        return self._call_nodes(request, deadline, Hedging(is_repeated=False))

    def find_earlier_results(self, trades: Sequence[Trade], timeout_s: float) -> dict[Trade, FinalResult]:
        """`timeout_s` applies to each request."""

        def post_lookup(node: str, body: Json) -> Json:
            options = {"body": body, "min_height": self.verified_height}
            return self._request_json(node, "/v1/results/lookup", limits.MAX_PROOF_BYTES, **options)

        results: dict[Trade, FinalResult] = {}
        asks_second_node = True
        for offset in range(0, len(trades), MAX_LOOKUP_TRADES):
            lookup = IdentityLookup(trades[offset : offset + MAX_LOOKUP_TRADES], post_lookup, self._fetch_results)
            has_archives = len(self._archives.list_nodes()) >= MIN_ARCHIVE_COUNT
            nodes = self._archives if has_archives else self._archives_and_producers
            node = self._call_nodes(lookup.query_node, time.monotonic() + timeout_s, failover=nodes)
            asks_second_node = asks_second_node and lookup.query_second_node(node, nodes.list_nodes())
            results |= lookup.list_earlier_results()
        return results

    def get_feed_page(
        self,
        participant: str,
        from_height: int,
        deadline: float,
        parse_trade: TradeParser = Trade.from_json,
        max_block_count: int | None = None,
    ) -> list[tuple[ProvenResults, list[Confirmation]]]:
        """Waits for `from_height`, and returns one or more consecutive blocks from it."""

        short_page_nodes: list[str] = []

        def request(node: str) -> list[tuple[ProvenResults, list[Confirmation]]]:
            cursor = FeedCursor.for_block(self._chain, from_height - 1)
            start = {"after_cursor": str(cursor)} if cursor.epoch else {"from_height": from_height}
            page = self._request_json(
                node,
                "/v1/feed/page",
                limits.BASE_PAGE_BYTES,
                extend_limit=lambda content: self._fetch_page_limit(node, from_height, content),
                participant=participant,
                min_height=from_height,
                **start,
            )
            blocks = []
            final_id = None
            # Each header proves its parent, which is much cheaper than a certificate.
            for height, block in reversed(list(enumerate(page["blocks"][:max_block_count], from_height))):
                proof = self._verify_results(node, block["proven_results"], parse_trade, final_id)
                final_id = proof.header["parent_id"]
                proof.verify_completeness(participant, height)
                blocks.append((proof, [_parse_confirmation(item) for item in block["awaiting"]]))
            if not blocks:
                raise VerificationError(f"the page from height {from_height} is empty despite min_height")
            block_count = len(page["blocks"])
            is_latest = from_height + block_count > self.verified_height
            if block_count < _MIN_PAGE_BLOCKS and (self._is_lagging() or not is_latest):
                short_page_nodes.append(node)
            return blocks[::-1]

        # A node answers only when it has the block.
        wait_s = self._chain.parameters["block_interval_ms"] / 1000 if from_height > self.verified_height else 0
        hedging = Hedging(first_delay_s=Hedging.first_delay_s + wait_s, max_count=_MAX_FEED_REQUEST_COUNT)
        is_history = self._is_lagging() or from_height + _MAX_RECENT_BLOCK_COUNT < self.verified_height
        failover = self._block_sources if is_history else self._failover
        page_blocks = self._call_nodes(request, deadline, hedging, failover)
        for node in short_page_nodes:
            failover.demote_node(node)
        return page_blocks

    def _is_lagging(self) -> bool:
        """A follower's `verified_height` comes from its pages, so only the clock shows that they lag."""
        return self._transport.get_time_s() - self._header_time_s > _MAX_BLOCK_AGE_S

    def _call_nodes(
        self,
        request: Callable[[str], T],
        deadline: float,
        hedging: Hedging = DEFAULT_HEDGING,
        failover: Failover | None = None,
    ) -> T:
        failover = failover or self._failover
        try:
            result = failover.call_until_success(request, deadline, hedging)
        except TokenExpiryError:
            # This also measures the offset of the local clock.
            self.synchronize_height(deadline)
            result = failover.call_until_success(request, deadline, hedging)
        self.trust.link_latest_block(self._fetch_block)
        return result

    def _ask_validators(self, identity: Identity, deadline: float) -> tuple[TradeStatus | None, dict[str, FinalResult]]:
        """Returns a retained result or a pending confirmation, if any, and each validator's older result."""
        # The pending confirmation that each validator reports, if any.
        confirmations: dict[str, Confirmation | None] = {}
        old_results: dict[str, FinalResult] = {}

        def request(node: str) -> TradeStatus | None:
            try:
                status = self._read_trade(node, identity)
            except NodeError as error:
                if error.code != "pruned" or not self._archives.list_nodes():
                    raise
                status = TradeStatus("unknown")
            if status.result:
                if self._is_retained_now(status.result.trade):
                    return status
                old_results[node] = status.result
            if not status.pending:
                # An archive may have been added since the latest known epoch.
                self._update_epochs(node, self._fetch_epochs(node))
            confirmations[node] = status.pending
            agreeing_nodes = (key for key, pending in confirmations.copy().items() if pending == status.pending)
            if not self._includes_honest_validator(agreeing_nodes):
                raise UnconfirmedError(f"status {status.status} is not confirmed by f + 1 validators")
            self._has_unproven_answer = True
            return status if status.pending else None

        return self._call_nodes(request, deadline), old_results

    def _is_retained_now(self, trade: Trade) -> bool:
        # The expiry of a new token is ahead of the chain's time, or else honest nodes refuse it.
        return is_retained(self._chain, trade, self._transport.get_time_s() + TOKEN_LIFETIME_S)

    def _may_have_dropped_results(self) -> bool:
        """No gate closes before the genesis."""
        age_s = self._transport.get_time_s() + TOKEN_LIFETIME_S - self._chain.get_slot_time_s(0)
        return age_s >= _RESULT_RETENTION_S

    def _get_agreement_count(self) -> int:
        return self._chain.node_sets[-1].get_fault_tolerance() + 1

    def _select_validators(self, nodes: Iterable[str]) -> list[str]:
        """Returns those of `nodes` that are current validators, one per URL."""
        validators = set(self._chain.node_sets[-1].list_names("validator"))
        return list({self._transport.get_url(node): node for node in nodes if node in validators}.values())

    def _includes_honest_validator(self, nodes: Iterable[str]) -> bool:
        return len(self._select_validators(nodes)) >= self._get_agreement_count()

    def _request_json(self, node: str, path: str, max_bytes: int, **options: Json) -> Json:
        """A node that has left refuses reads with `syncing`, and its epoch proofs name the nodes to ask instead."""
        try:
            return self._transport.request_json(node, path, max_bytes, **options)
        except NodeError as error:
            if error.code in ("syncing", "cursor_mismatch"):
                self._fetch_epochs(node)
            raise

    def _fetch_results(
        self, node: str, height: int, leaf_indexes: list[int], parse_trade: TradeParser = Trade.from_json
    ) -> list[FinalResult]:
        body = {"height": height, "leaf_indexes": leaf_indexes}
        max_bytes = limits.get_max_results_bytes(len(leaf_indexes))
        response = self._request_json(node, "/v1/results", max_bytes, body=body, min_height=self.verified_height)
        proof = self._verify_results(node, response["proven_results"], parse_trade)
        results = proof.list_final_results()
        require_equal("height", proof.header["height"], height)
        require_equal("leaf_indexes", [result.leaf_index for result in results], leaf_indexes)
        return results

    def _fetch_page_limit(self, node: str, from_height: int, content: bytearray) -> int:
        """Returns the length that the verified header of the page's last block allows."""
        match = re.search(rb'"next_height":\s*(\d+)', content[:100])
        next_height = int(match[1]) if match else 0
        if not 1 <= next_height - from_height <= limits.MAX_PAGE_BLOCKS:
            raise VerificationError(f"next_height is {next_height} for from_height {from_height}")
        return limits.get_max_page_bytes(self._fetch_block(node, next_height - 1).header)

    def _fetch_block(self, node: str, height: int, min_height: int = 0) -> FinalBlock:
        path = f"/v1/blocks/{height}"
        response = self._request_json(node, path, limits.MAX_PROOF_BYTES, min_height=max(height, min_height))
        block = self._verify_block(node, response)
        require_equal("height", block.header["height"], height)
        return block

    def _fetch_trade_limit(self, node: str) -> int:
        self._update_epochs(node, self._fetch_epochs(node))
        return limits.get_max_trade_bytes(self._chain)

    def _verify_block(self, node: str, response: Json) -> FinalBlock:
        self._update_epochs(node, response["finality_proof"]["certificate"]["data"]["epoch"])
        return self._chain.verify_finality(response["finality_proof"])

    def _read_state(self, node: str, path: str, max_bytes: int, **parameters: str) -> tuple[Json, Json]:
        """Returns the response with its final header, which is not older than `verified_height`."""
        min_height = self.verified_height
        response = self._request_json(node, path, max_bytes, min_height=min_height, **parameters)
        header = self._verify_block(node, response).header
        if header["height"] < min_height:
            raise VerificationError(f"height is {header['height']}, expected at least {min_height}")
        self._record_header(node, header)
        return header, response

    def _read_directory(self, node: str) -> tuple[Json, dict[str, Json]]:
        header, response = self._read_state(node, "/v1/directory", limits.MAX_DIRECTORY_BYTES)
        entries = verify_directory(header, response)
        overrides = verify_settings(response)
        with self._lock:
            if header["height"] > self._settings_height:
                self._settings_height = header["height"]
                self.settings = {name: overrides.get(name, value) for name, value in self.settings.items()}
        return header, entries

    def _read_trade(self, node: str, identity: Identity) -> TradeStatus:
        buyer, seller, trade_id = identity
        # A proxy may merge slashes and remove dot segments, even if they are percent-encoded.
        query = {"trade_id": trade_id} if "/" in trade_id or trade_id in (".", "..") else {}
        path = f"/v1/trades/{buyer}/{seller}" + ("" if query else f"/{quote(trade_id)}")
        try:
            response = self._request_json(
                node,
                path,
                limits.get_max_trade_bytes(self._chain),
                extend_limit=lambda _: self._fetch_trade_limit(node),
                min_height=self.verified_height,
                **query,
            )
        except NodeError as error:
            if error.code == "unknown_trade":
                return TradeStatus("unknown")
            raise
        if response["status"] == "pending":
            confirmation = _parse_confirmation(response)
            require_equal("the trade's identity", confirmation.trade.identity, identity)
            return TradeStatus("pending", pending=confirmation)
        result = verify_receipt(self._chain, response["receipt"])
        require_equal("the trade's identity", result.trade.identity, identity)
        self._record_header(node, response["receipt"]["finality_proof"]["headers"][-1])
        return TradeStatus(result.outcome, result=result)

    def _verify_results(
        self, node: str, value: Json, parse_trade: TradeParser, final_id: str | None = None
    ) -> ProvenResults:
        self._update_epochs(node, value["finality_proof"]["certificate"]["data"]["epoch"])
        proof = ProvenResults(self._chain, value, parse_trade, final_id)
        self._record_header(node, proof.header)
        return proof

    def _record_header(self, node: str, header: Json) -> None:
        if header.get("node_change"):
            self._update_epochs(node, header["epoch"] + 1)
        self.trust.record_header(header)
        with self._lock:
            self.verified_height = max(self.verified_height, header["height"])
            if header["height"] > self._header_height:
                self._header_height = header["height"]
                self._header_time_s = self._chain.get_slot_time_s(header["slot"])

    def _update_epochs(self, node: str, epoch: int) -> None:
        """Fetches and verifies epoch proofs until the node set of `epoch` is known."""
        while (first_epoch := self._chain.epoch) < epoch:
            self._fetch_epochs(node)
            if self._chain.epoch == first_epoch:
                raise VerificationError(f"the node has no proof of the end of epoch {first_epoch}")

    def _fetch_epochs(self, node: str) -> int:
        """Verifies one response's epoch proofs, and returns the latest epoch that `node` claims to know."""
        first_epoch = self._chain.epoch
        response = self._transport.request_json(node, "/v1/epochs", limits.MAX_EPOCHS_BYTES, first_epoch=first_epoch)
        self._epoch_finder.add_proofs(self._transport.get_url(node), response["epoch_proofs"])
        return require_type(response["epoch"], int)


def is_retained(chain: Chain, trade: Trade, time_s: float) -> bool:
    """Returns whether the ledger is certain to retain a final result of `trade` at the Unix time `time_s`."""
    gate_closure_s: float = trade.delivery_start.timestamp() - 60 * chain.parameters["gate_closure_min"]
    return time_s < gate_closure_s + _RESULT_RETENTION_S


def _parse_confirmation(value: Json) -> Confirmation:
    return Confirmation(require_type(value["submitter"], str), Trade.from_json(value["trade"]))
