"""An independent ledger for rules versions 4 and 5.

It follows docs/internals/ledger.md and docs/reference/clearing-rules.md.
It executes the batches of an exported chain, and reads none of the nodes' results.
"""

from collections import Counter, defaultdict
from typing import Any

import wire
from wire import Identity, Json, Result, Terms

QUARTER_HOUR_MS, HOUR_MS, HORIZON_QUARTER_HOURS, HOLD_BLOCK_COUNT = 900_000, 3_600_000, 7 * 96, 20
MAX_EXPIRIES_PER_BLOCK, TOMBSTONE_MARGIN_QUARTER_HOURS, CENT, MAX_UNPAID_COUNT = 10_000, 31 * 96, 1000, 30
MAX_TOMBSTONE_COUNT, MAX_PAYMENT_REFERENCE_COUNT, RULES_VERSION = 1_000_000, 16, 5
LOOK_ALIKES = (("O", "0"), ("I", "1"), ("L", "1"), ("|", "1"), ("RN", "M"), ("`", "'"), ('"', "''"))
CLEARING_TYPES = set(wire.ACTION_TYPES[24:34])


def normalize_reference(reference: str) -> str:
    return reference.upper().replace(" ", "")


def merge_look_alikes(reference: str) -> str:
    text = normalize_reference(reference)
    for source, target in LOOK_ALIKES:
        text = text.replace(source, target)
    return text


def list_references(row: Json) -> list[str]:
    return [normalize_reference(reference) for reference in (row["reference"], *row.get("other_references", ()))]


def get_payment_terms(row: Json) -> tuple[str, str, int]:
    return row["participant"], row["direction"], wire.parse_units(row["amount"])


class Ledger:
    def __init__(self, genesis: Json) -> None:
        self.genesis, parameters = genesis, genesis["parameters"]
        self.height = self.slot = self.epoch = self.restore_epoch = self.timestamp = self.oldest_result = 0
        self.rules_version = RULES_VERSION
        self.entries: dict[str, Json] = {}
        self.balances, self.credit_limits, self.pending_counts = Counter[str](), Counter[str](), Counter[str]()
        self.used_keys = {entry["public_key"] for entry in genesis["operators"] + genesis["auditors"]}
        for entry in genesis["participants"]:
            self.add_participant(entry["name"], entry["public_key"], entry["credit_limit"], list(entry["agents"]))
        self.operators = {entry["name"]: entry["public_key"] for entry in genesis["operators"]}
        self.threshold, self.zones, self.suspended_zones = (
            genesis["operator_threshold"],
            set(genesis["zones"]),
            set[str](),
        )
        self.price_limit, self.quota = wire.parse_units(parameters["price_limit"]), parameters["pending_quota"]
        self.positions: dict[str, Counter[tuple[str, int]]] = defaultdict(Counter)
        # By participant: the height, +1 for the buyer or -1 for the seller, and the terms.
        self.settled_trades: dict[str, list[tuple[int, int, Terms]]] = defaultdict(list)
        self.cancelled_trades: dict[str, list[tuple[int, int, Terms]]] = defaultdict(list)
        self.pending: dict[Identity, tuple[str, Terms]] = {}
        self.refused_terms: dict[Identity, Terms] = {}
        self.finals: dict[Identity, Result] = {}
        self.transaction_results: dict[str, tuple[int, int, str, tuple[str, ...]]] = {}
        self.extensions: list[tuple[int, int]] = []
        self.hold: tuple[int, int] | None = None
        # The first expiry of the pending terms, and that of the latest replacement.
        self.first_expiries: dict[Identity, int] = {}
        self.replacement_expiries: dict[Identity, int] = {}
        # The first expiry of the latest replacement that got `mismatch` against the other party.
        self.refusal_expiries: dict[Identity, int] = {}
        self.retained_deliveries: dict[Identity, int] = {}
        self.latest_deliveries: dict[Identity, int] = {}
        # Each is [is_active, replace_refusal, signer], where replace_refusal is `never`, `always` or `next`.
        self.tombstones: dict[Identity, dict[Terms, list[Any]]] = defaultdict(dict)
        self.tombstone_counts, self.overflow_count = Counter[str](), 0
        self.indexed_tombstones: dict[tuple[Terms, bool], int] = {}
        self.overflow_deliveries: dict[str, int] = {}
        self.collaterals, self.house_accounts = Counter[str](), set[str]()
        self.risk_prices: dict[str, int] = {}
        self.cycles, self.entry_references, self.booked_identities = set[str](), set[str](), set[Identity]()
        self.obligations: dict[str, dict[str, Json]] = defaultdict(dict)
        # Each payment is stored under all of its normalized references.
        self.payments: dict[str, Json] = {}
        self.cancellation_heights: dict[tuple[int, int], int] = {}
        # The effects of the latest block.
        self.results: list[Result] = []
        self.changed_identities = set[Identity]()
        self.rotated_names: list[str] = []
        self.clearing_entries: list[tuple[str, int, str]] = []
        self.applied_transactions: list[tuple[str, Json]] = []
        self.row_outcomes: list[str] = []

    def add_participant(self, name: str, public_key: str, credit_limit: str, agents: list[str]) -> None:
        self.entries[name] = {"name": name, "public_key": public_key, "admission_height": self.height}
        self.entries[name] |= {"is_suspended": False, "agents": agents, "revoked_agents": []}
        self.credit_limits[name] = wire.parse_units(credit_limit)
        self.used_keys.add(public_key)

    def get_timestamp(self, slot: int) -> int:
        return int(self.genesis["genesis_time_ms"]) + 500 * slot

    def get_first_open(self, timestamp: int) -> int:
        return min(
            [timestamp // QUARTER_HOUR_MS + 1] + [first for first, closure in self.extensions if timestamp < closure]
        )

    def get_oldest_result(self, timestamp: int) -> int:
        return self.get_first_open(timestamp - HOUR_MS)

    def is_retained(self, quarter_hour: int) -> bool:
        return quarter_hour >= self.oldest_result

    def get_open_item(self, identity: Identity) -> tuple[str, Terms, Terms | None] | None:
        return (*self.pending[identity], self.refused_terms.get(identity)) if identity in self.pending else None

    def update_hold(self, slot: int) -> None:
        """`hold` is (the timestamp that expiry uses, the number of remaining blocks)."""
        timestamp, parent_timestamp = self.get_timestamp(slot), self.get_timestamp(self.slot)
        has_closed_gate = self.get_first_open(timestamp) > self.get_first_open(parent_timestamp)
        is_outage = slot - self.slot - 1 >= 10 or (slot > self.slot + 1 and has_closed_gate)
        if self.hold and self.hold[1] > 0:
            self.hold = (
                (max(self.hold[0], timestamp - 24 * HOUR_MS), HOLD_BLOCK_COUNT - 1)
                if is_outage
                else (self.hold[0], self.hold[1] - 1)
            )
        else:
            self.hold = (parent_timestamp, HOLD_BLOCK_COUNT - 1) if is_outage else None

    def execute_block(self, block: Json, proposals: Json) -> list[Result]:
        """Sets `outcomes` in each batch. Returns the results as (height, leaf_index, submitter, outcome, terms)."""
        self.update_hold(block["slot"])
        # A change of the nodes raises the epoch by 1, and a restore by more.
        self.restore_epoch, self.epoch = (
            block["epoch"] if block["epoch"] > self.epoch + 1 else self.restore_epoch,
            block["epoch"],
        )
        self.height, self.slot, self.timestamp = block["height"], block["slot"], self.get_timestamp(block["slot"])
        expiry_time = self.hold[0] if self.hold else self.timestamp
        self.oldest_result, oldest_without_hold = (
            self.get_oldest_result(expiry_time),
            self.get_oldest_result(self.timestamp),
        )
        wrappers = [batch for batch in block["batches"] if batch["transaction"]]
        actions = [
            proposals.get(batch["transaction"]["nonce"], {}).get("action", batch["transaction"]) for batch in wrappers
        ]
        self.parent_names, self.parent_zones, self.block_risk_prices = (
            set(self.entries),
            set(self.zones),
            dict(self.risk_prices),
        )
        self.results, self.changed_identities, self.rotated_names, self.clearing_entries = [], set(), [], []
        self.first_leaf_index = len(self.parent_names) + len(wrappers)
        outcomes = [self.extend_gate(action) if action["type"] == "extend_gate" else None for action in actions]
        own_deliveries = [
            wire.parse_quarter_hour(action["first_delivery"])
            for action, outcome in zip(actions, outcomes, strict=False)
            if outcome == "applied"
        ]
        self.first_open = self.get_first_open(self.timestamp)
        self.oldest_superseding = min(oldest_without_hold, self.first_open)
        first_unexpired = min([self.get_first_open(expiry_time), *own_deliveries])
        self.last_open = self.timestamp // QUARTER_HOUR_MS + HORIZON_QUARTER_HOURS
        self.overflowed_signers = set(self.overflow_deliveries)
        self.overflow_deliveries = {
            signer: delivery for signer, delivery in self.overflow_deliveries.items() if self.is_retained(delivery)
        }
        for terms in [
            terms
            for tombstones in self.tombstones.values()
            for terms in tombstones
            if not self.is_retained(terms.quarter_hour)
        ]:
            self.remove_tombstone(terms)
        for submitter, terms in list(self.pending.values()):
            if terms.quarter_hour < first_unexpired and len(self.results) < MAX_EXPIRIES_PER_BLOCK:
                self.add_result(submitter, "expired", terms)
        for batch in block["batches"]:
            batch["outcomes"] = [self.execute_confirmation(batch, terms) for terms in batch["trades"]]
        self.applied_transactions = []
        for index, (batch, action) in enumerate(zip(wrappers, actions, strict=False)):
            self.row_outcomes, self.transaction_signer, nonce = [], batch["signer"], batch["transaction"]["nonce"]
            if self.rules_version >= 5 and nonce in proposals:
                self.transaction_signer = min(proposals[nonce]["public_keys"].keys() - {action.get("confirmed_by")})
            outcome = outcomes[index] or self.execute_action(action) or "applied"
            self.transaction_results[nonce] = (
                self.height,
                len(self.parent_names) + index,
                outcome,
                tuple(self.row_outcomes),
            )
            self.applied_transactions += [(nonce, action)] * (
                outcome == "applied" and action["type"] not in CLEARING_TYPES
            )
        for name in self.rotated_names:
            self.complete_rotation(name)
        self.block_risk_prices = self.risk_prices
        return self.results

    def remove_pending(self, identity: Identity) -> None:
        if identity in self.pending:
            self.pending_counts[self.pending.pop(identity)[0]] -= -(-len(identity[2].encode()) // 40)
            self.changed_identities.add(identity)

    def add_result(self, submitter: str, outcome: str | Json, terms: Terms, retained_delivery: int = 0) -> None:
        self.results.append(
            result := (self.height, self.first_leaf_index + len(self.results), submitter, outcome, terms)
        )
        if outcome in wire.FINAL_OUTCOMES:
            identity = terms[:3]
            self.finals[identity], self.retained_deliveries[identity] = (
                result,
                max(terms.quarter_hour, retained_delivery, self.latest_deliveries.pop(identity, 0)),
            )
            self.remove_pending(identity)
            self.refused_terms.pop(identity, None)
            self.replacement_expiries.pop(identity, None)
            self.refusal_expiries.pop(identity, None)
            for other, tombstone in list(self.tombstones.get(identity, {}).items()):
                if tombstone[1] == "next":
                    tombstone[1] = "always"
                elif not tombstone[0] and other.quarter_hour > self.retained_deliveries[identity]:
                    tombstone[0] = True
                elif not tombstone[0]:
                    self.remove_tombstone(other)

    def add_tombstone(self, signer: str, terms: Terms, is_active: bool, refuses_replace: bool) -> None:
        identity = terms[:3]
        if terms not in self.tombstones[identity]:
            if self.tombstone_counts[signer] + (signer in self.overflow_deliveries) >= MAX_TOMBSTONE_COUNT // len(
                self.parent_names
            ):
                self.overflow_count += 1
                if is_active:
                    self.overflow_deliveries[signer] = max(self.overflow_deliveries.get(signer, 0), terms.quarter_hour)
                    self.indexed_tombstones.setdefault((terms, refuses_replace), self.height)
                elif identity in self.pending:
                    self.latest_deliveries[identity] = max(self.latest_deliveries.get(identity, 0), terms.quarter_hour)
                return
            self.tombstone_counts[signer] += 1
        stored = self.tombstones[identity].setdefault(terms, [is_active, "never", signer])
        stored[0] |= is_active
        if refuses_replace and stored[1] != "always":
            stored[1] = "next" if stored[0] and not is_active else "always"

    def remove_tombstone(self, terms: Terms) -> None:
        self.tombstone_counts[self.tombstones[terms[:3]].pop(terms)[2]] -= 1

    def has_indexed_tombstone(self, signer: str, intent: str, terms: Terms) -> bool:
        heights = (
            self.indexed_tombstones.get((terms, refuses_replace), self.height)
            for refuses_replace in (True, intent == "replace")
        )
        return not self.overflowed_signers.isdisjoint((signer, *terms[:2])) and min(heights) < self.height

    def has_later_refusal(self, batch: Json, identity: Identity) -> bool:
        return bool(batch["first_expiry"] < self.refusal_expiries.get(identity, 0))

    def execute_confirmation(self, batch: Json, terms: Terms) -> str | Json:
        signer, intent, identity = batch["signer"], batch["intent"], terms[:3]
        outcome = self.decide_outcome(batch, terms)
        submitter, pending_terms = self.pending.get(identity, (None, None))
        if (
            submitter
            and pending_terms
            and pending_terms != terms
            and (outcome == "pending" or outcome in wire.FINAL_OUTCOMES)
        ):
            self.add_tombstone(submitter, pending_terms, False, True)
        if outcome == "pending":
            if intent == "replace":
                self.replacement_expiries[identity] = max(
                    self.replacement_expiries.get(identity, 0), batch["first_expiry"]
                )
            if pending_terms != terms:
                self.remove_pending(identity)
                self.pending[identity], self.first_expiries[identity] = (signer, terms), batch["first_expiry"]
                self.pending_counts[signer] += -(-len(terms.trade_id.encode()) // 40)
                self.changed_identities.add(identity)
            return outcome
        if outcome == "settled":
            self.settle_trade(terms)
        if (
            outcome == "mismatch"
            and signer in terms[:2]
            and submitter != signer
            and not self.has_later_refusal(batch, identity)
        ):
            if intent == "replace" and self.rules_version >= 5:
                self.refusal_expiries[identity] = batch["first_expiry"]
            self.refused_terms[identity] = terms
            self.changed_identities.add(identity)
        is_refusal = (
            isinstance(outcome, str) and outcome not in (*wire.FINAL_OUTCOMES, "unauthorised") and intent != "withdraw"
        )
        is_overdue = (
            pending_terms
            and max(pending_terms.quarter_hour, self.latest_deliveries.get(identity, 0)) < self.oldest_superseding
        )
        if (
            is_refusal
            and not is_overdue
            and self.oldest_result <= terms.quarter_hour <= self.last_open + TOMBSTONE_MARGIN_QUARTER_HOURS
        ):
            self.add_tombstone(signer, terms, outcome == "conflict", intent == "replace")
        self.add_result(signer, outcome, terms)
        return outcome

    def decide_outcome(self, batch: Json, terms: Terms) -> str | Json:
        signer, intent, identity = batch["signer"], batch["intent"], terms[:3]
        is_agent = signer not in terms[:2]
        if is_agent and not all(signer in self.entries[party]["agents"] for party in terms[:2]):
            return "unauthorised"
        final = self.finals.get(identity)
        is_retained = final and self.is_retained(self.retained_deliveries[identity])
        if final and is_retained and final[4] == terms and (final[3] != "withdrawn" or final[2] == signer):
            return {"duplicate": {"height": final[0], "leaf_index": final[1]}}
        if is_retained and self.retained_deliveries[identity] >= self.oldest_superseding:
            return "conflict"
        if not self.first_open <= terms.quarter_hour <= self.last_open:
            return "outside_window"
        submitter, pending_terms = self.pending.get(identity, (None, None))
        if intent == "withdraw":
            return "not_pending" if submitter != signer else "withdrawn" if pending_terms == terms else "mismatch"
        is_active, replace_refusal, _ = self.tombstones.get(identity, {}).get(terms, (False, None, None))
        is_blocked = is_active and (replace_refusal == "always" or intent != "replace")
        if pending_terms != terms and (is_blocked or self.has_indexed_tombstone(signer, intent, terms)):
            return "conflict"
        if (
            is_retained
            or terms.zone in self.suspended_zones
            or any(self.entries[name]["is_suspended"] for name in (signer, *terms[:2]))
        ):
            return "suspended"
        if abs(terms.price) > self.price_limit:
            return "outside_limits"
        if pending_terms and pending_terms.quarter_hour < self.first_open:
            return "mismatch"
        if is_agent or (submitter != signer and pending_terms == terms and not self.has_later_refusal(batch, identity)):
            return "settled" if all(self.is_covered(terms, party) for party in terms[:2]) else "credit_rejected"
        if submitter == signer:
            is_overtaken = batch["first_expiry"] < max(
                self.replacement_expiries.get(identity, 0), batch["is_repetition"] * self.first_expiries[identity]
            )
            return "pending" if pending_terms == terms or (intent == "replace" and not is_overtaken) else "mismatch"
        return "mismatch" if submitter else "quota_exceeded" if self.pending_counts[signer] >= self.quota else "pending"

    def compute_short_exposure(self, name: str, changes: dict[tuple[str, int], int] | None = None) -> int:
        """`changes` maps further (zone, quarter_hour) keys to quantities."""
        positions, changes, current = self.positions[name], changes or {}, self.timestamp // QUARTER_HOUR_MS
        keys = (
            (key for key in positions.keys() | changes.keys() if key[1] >= current and key[0] in self.block_risk_prices)
            if self.block_risk_prices
            else ()
        )
        return -(
            sum(min(0, positions.get(key, 0) + changes.get(key, 0)) * self.block_risk_prices[key[0]] for key in keys)
            // 100
        )

    def compute_headroom(self, name: str) -> int:
        debt = sum(
            item["amount"] - item["paid"]
            for item in self.obligations[name].values()
            if item["direction"] == "from_participant"
        )
        return (
            self.credit_limits[name]
            + self.collaterals[name]
            + self.balances[name]
            - debt
            - self.compute_short_exposure(name)
        )

    def list_position_changes(self, terms: Terms, sign: int) -> dict[tuple[str, int], int]:
        return {
            (terms.zone, terms.quarter_hour + offset): sign * terms.quantity * 1500 // terms.duration_min
            for offset in range(terms.duration_min // 15)
        }

    def is_covered(self, terms: Terms, party: str) -> bool:
        sign, amount = 1 if party == terms.buyer else -1, terms.quantity * terms.price
        if terms.zone not in self.block_risk_prices:
            return party != (terms.seller if amount < 0 else terms.buyer) or abs(amount) <= self.compute_headroom(party)
        increase = (
            sign * amount
            + self.compute_short_exposure(party, self.list_position_changes(terms, sign))
            - self.compute_short_exposure(party)
        )
        return increase <= 0 or increase <= self.compute_headroom(party)

    def settle_trade(self, terms: Terms, direction: int = 1) -> None:
        """A `direction` of -1 reverses the trade."""
        for party, sign in ((terms.buyer, direction), (terms.seller, -direction)):
            self.balances[party] -= sign * terms.quantity * terms.price
            (self.settled_trades if direction == 1 else self.cancelled_trades)[party].append((self.height, sign, terms))
            self.positions[party].update(self.list_position_changes(terms, sign))

    def extend_gate(self, action: Json) -> str:
        first_delivery, closure = (
            wire.parse_quarter_hour(action["first_delivery"]),
            wire.parse_time_ms(action["closes_at"]),
        )
        if closure <= self.timestamp or not self.is_retained(first_delivery):
            return "too_late"
        self.extensions.append((first_delivery, closure))
        return "applied"

    def post_entry(self, name: str, cash_change: int, event_type: str) -> None:
        self.balances[name] += cash_change
        self.clearing_entries.append((name, cash_change, event_type))

    def has_similar_payment(self, row: Json) -> bool:
        if self.rules_version < 5 or row.get("allow_similar_reference"):
            return False
        terms, forms = get_payment_terms(row), set(map(merge_look_alikes, list_references(row)))
        return any(
            payment["terms"] == terms and not payment["is_reversed"] and merge_look_alikes(reference) in forms
            for reference, payment in self.payments.items()
        )

    def register_payment(self, row: Json) -> str | int:
        """Returns the refusal, or the change of the balance."""
        name, amount, sign = (
            row["participant"],
            wire.parse_units(row["amount"]),
            1 if row["direction"] == "from_participant" else -1,
        )
        if name not in self.parent_names:
            return "unknown_participant"
        if any(reference in self.payments for reference in list_references(row)) or self.has_similar_payment(row):
            return "duplicate_reference"
        obligation, obligation_amount = self.obligations[name].get(row.get("cycle", "")), 0
        if row.get("cycle"):
            if not obligation or obligation["direction"] != row["direction"]:
                return "unknown_obligation"
            obligation_amount = min(amount, obligation["amount"] - obligation["paid"])
            if sign < 0 and obligation_amount < amount:
                return "obligation_exceeded"
            obligation["paid"] += obligation_amount
        elif sign < 0 and amount > self.compute_headroom(name):
            return "credit_exceeded"
        payment = {
            "terms": get_payment_terms(row),
            "references": list_references(row),
            "booking_date": row.get("booking_date"),
            "cycle": row.get("cycle"),
            "obligation_amount": obligation_amount,
            "cash_change": sign * (amount - obligation_amount),
            "is_reversed": False,
        }
        self.payments |= dict.fromkeys(list_references(row), payment)
        return sign * (amount - obligation_amount)

    def record_payment_row(self, row: Json) -> str:
        references, booking_date = list_references(row), row.get("booking_date")
        for earlier in filter(None, map(self.payments.get, references)):
            has_same_date = len({earlier["booking_date"], booking_date} - {None}) < 2
            has_main_reference = earlier["references"][0] in references or references[0] in earlier["references"]
            if (
                (earlier["terms"], earlier["cycle"]) == (get_payment_terms(row), row["cycle"])
                and has_same_date
                and has_main_reference
            ):
                earlier["booking_date"] = earlier["booking_date"] or booking_date
                for reference in references:
                    if reference not in self.payments and len(earlier["references"]) < MAX_PAYMENT_REFERENCE_COUNT:
                        earlier["references"].append(reference)
                        self.payments[reference] = earlier
                return "already_recorded"
        if isinstance(result := self.register_payment(row), str):
            return result
        self.post_entry(row["participant"], result, "payment")
        return "applied"

    def is_well_formed(self, terms: Terms) -> bool:
        return (
            set(terms[:2]) <= self.parent_names
            and terms.zone in self.parent_zones
            and terms.quarter_hour <= self.last_open
        )

    def is_identity_in_use(self, identity: Identity) -> bool:
        return (
            identity in self.pending
            or identity in self.booked_identities
            or (identity in self.finals and self.is_retained(self.retained_deliveries[identity]))
        )

    def book_trade(self, terms: Terms) -> None:
        self.booked_identities.add(terms[:3])
        self.settle_trade(terms)
        self.add_result(self.transaction_signer, "settled", terms, self.first_open)

    def cancel_trade(self, action: Json) -> str | None:
        terms, replacement = (trade and wire.parse_terms(trade) for trade in (action["trade"], action["replacement"]))
        location = (action["location"]["height"], action["location"]["leaf_index"])
        if (
            not self.is_well_formed(terms)
            or location[0] >= self.height
            or action["restore_epoch"] != self.restore_epoch
        ):
            return "invalid_trade"
        if location in self.cancellation_heights:
            return "already_cancelled"
        if replacement and not self.is_well_formed(replacement):
            return "invalid_trade"
        if replacement and self.is_identity_in_use(replacement[:3]):
            return "trade_id_in_use"
        self.cancellation_heights[location] = self.height
        self.settle_trade(terms, -1)
        self.clearing_entries += [
            (party, sign * terms.quantity * terms.price, "cancellation")
            for party, sign in zip(terms[:2], (1, -1), strict=False)
        ]
        if replacement:
            self.book_trade(replacement)
        return None

    def close_out_trade(self, action: Json, terms: Terms) -> str:
        other = terms.seller if terms.buyer == action["participant"] else terms.buyer
        refusals = (
            ("invalid_trade", lambda: not self.is_well_formed(terms)),
            ("not_suspended", lambda: not self.entries[action["participant"]]["is_suspended"]),
            ("not_confirmed", lambda: other not in self.house_accounts and other != action["confirmed_by"]),
            ("credit_exceeded", lambda: not self.is_covered(terms, other)),
            ("trade_id_in_use", lambda: self.is_identity_in_use(terms[:3])),
        )
        outcome = next((outcome for outcome, applies in refusals if applies()), "applied")
        if outcome == "applied":
            self.book_trade(terms)
        return outcome

    def close_cycle(self, cycle: str) -> str | None:
        if cycle in self.cycles:
            return "name_in_use"
        self.cycles.add(cycle)
        for name in (name for name in self.entries if name in self.parent_names and name not in self.house_accounts):
            balance = self.balances[name]
            amount = (-balance if balance < 0 else min(balance, self.compute_headroom(name))) // CENT * CENT
            if (
                amount > 0
                and sum(item["paid"] < item["amount"] for item in self.obligations[name].values()) < MAX_UNPAID_COUNT
            ):
                self.obligations[name][cycle] = {
                    "direction": "from_participant" if balance < 0 else "to_participant",
                    "amount": amount,
                    "paid": 0,
                }
                self.post_entry(name, amount if balance < 0 else -amount, "obligation")
        return None

    def post_entries(self, action: Json) -> str | None:
        rows = [(row["participant"], wire.parse_units(row["amount"]), row["cycle"]) for row in action["entries"]]
        if normalize_reference(action["reference"]) in self.entry_references:
            return "duplicate_reference"
        for name, amount, cycle in rows:
            obligation = self.obligations[name].get(cycle)
            if name not in self.parent_names:
                return "unknown_participant"
            if not cycle and name in self.house_accounts and amount < 0 and -amount > self.compute_headroom(name):
                return "credit_exceeded"
            if cycle and (not obligation or (obligation["direction"] == "from_participant") != (amount > 0)):
                return "unknown_obligation"
            if obligation and abs(amount) > obligation["amount"] - obligation["paid"]:
                return "obligation_exceeded"
        if not any(row[0] in self.house_accounts for row in rows):
            return "no_house_account"
        self.entry_references.add(normalize_reference(action["reference"]))
        for name, amount, cycle in rows:
            if cycle:
                self.obligations[name][cycle]["paid"] += abs(amount)
            self.post_entry(name, 0 if cycle else amount, "transfer")
        return None

    def execute_action(self, action: Json) -> str | None:
        """Returns the refusal, or None if the action applies."""
        name, action_type = action.get("participant", ""), action["type"]
        entry, is_admission = self.entries.get(name, {}), action_type in ("admit_participant", "open_house_account")
        if name and name not in self.parent_names and not is_admission and action_type != "close_out":
            return "unknown_participant"
        if (entry and is_admission) or (action_type == "add_zone" and action["zone"] in self.zones):
            return "name_in_use"
        if action.get("public_key") in self.used_keys:
            return "key_in_use"
        match action_type:
            case "admit_participant" | "open_house_account":
                self.add_participant(name, action["public_key"], action["credit_limit"], [])
                self.house_accounts |= {name} if action_type == "open_house_account" else set()
            case "suspend_participant" | "reinstate_participant":
                entry["is_suspended"] = action_type == "suspend_participant"
            case "set_credit_limit":
                self.credit_limits[name] = wire.parse_units(action["credit_limit"])
            case "rotate_key":
                entry["public_key"] = action["public_key"]
                self.used_keys.add(action["public_key"])
                self.rotated_names.append(name)
            case "record_payment":
                if isinstance(result := self.register_payment(action), str):
                    return result
                self.balances[name] += result
            case "record_payments":
                self.row_outcomes = [self.record_payment_row(row) for row in action["payments"]]
            case "reverse_payment":
                payment = self.payments.get(normalize_reference(action["reference"]))
                if not payment or payment["terms"] != (name, action["direction"], wire.parse_units(action["amount"])):
                    return "unknown_payment"
                if payment["is_reversed"]:
                    return "already_reversed"
                payment["is_reversed"] = True
                if payment["cycle"]:
                    self.obligations[name][payment["cycle"]]["paid"] -= payment["obligation_amount"]
                self.post_entry(name, -payment["cash_change"], "payment_reversal")
            case "set_collateral":
                self.collaterals[name] = wire.parse_units(action["collateral"])
                self.post_entry(name, 0, "collateral")
            case "set_risk_price":
                if action["zone"] not in self.zones:
                    return "unknown_zone"
                prices = self.risk_prices | {action["zone"]: wire.parse_units(action["risk_price"])}
                self.risk_prices = {zone: price for zone, price in prices.items() if price}
            case "close_cycle":
                return self.close_cycle(action["cycle"])
            case "cancel_trade":
                return self.cancel_trade(action)
            case "close_out":
                self.row_outcomes = [
                    self.close_out_trade(action, wire.parse_terms(trade)) for trade in action["trades"]
                ]
            case "post_entries":
                return self.post_entries(action)
            case "authorise_agent" | "revoke_agent":
                source, destination = (entry["agents"], entry["revoked_agents"])[
                    :: 1 if action_type == "revoke_agent" else -1
                ]
                if action_type == "revoke_agent" and action["agent"] not in source + destination:
                    return "unknown_agent"
                source[:] = [agent for agent in source if agent != action["agent"]]
                destination += [action["agent"]] * (action["agent"] not in destination)
            case "add_operator":
                self.operators[action["operator"]] = action["public_key"]
                self.used_keys.add(action["public_key"])
            case "remove_operator":
                if action["operator"] not in self.operators:
                    return "unknown_member"
                if len(self.operators) <= self.threshold:
                    return "too_few_operators"
                del self.operators[action["operator"]]
            case "set_operator_threshold":
                if action["operator_threshold"] > len(self.operators):
                    return "too_few_operators"
                self.threshold = action["operator_threshold"]
            case "add_zone":
                self.zones.add(action["zone"])
            case "suspend_zone" | "reinstate_zone":
                if action["zone"] not in self.zones:
                    return "unknown_zone"
                (self.suspended_zones.add if action_type == "suspend_zone" else self.suspended_zones.discard)(
                    action["zone"]
                )
            case "set_price_limit":
                self.price_limit = wire.parse_units(action["price_limit"])
            case "set_pending_quota":
                self.quota = action["pending_quota"]
        return None

    def complete_rotation(self, name: str) -> None:
        entry = self.entries[name]
        entry["revoked_agents"], entry["agents"] = entry["revoked_agents"] + entry["agents"], []
        for identity, (submitter, terms) in list(self.pending.items()):
            if name in identity[:2]:
                self.refused_terms.pop(identity, None)
                self.refusal_expiries.pop(identity, None)
                self.changed_identities.add(identity)
            if submitter == name:
                self.remove_pending(identity)
                self.replacement_expiries.pop(identity, None)
                self.latest_deliveries.pop(identity, None)
                self.add_tombstone(submitter, terms, False, True)
