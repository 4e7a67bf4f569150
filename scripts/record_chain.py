"""Records a chain on which each given release reaches the outcomes of its rules, and exports it.

Usage: record_chain.py OUTPUT.tar.gz EXECUTABLE...

The first executable starts the chain, and each later one upgrades it. The archive has the genesis
file, the export and the output of the last release's `audit replay`. Needs Debian's `faketime`,
because gates and retention take hours. Prints every outcome, and each command that a release lacks.
"""

import os
import subprocess
import sys
import tarfile
import tempfile
import time
from collections import Counter
from datetime import UTC, datetime
from pathlib import Path

HEADER = "trade_id,buyer,seller,zone,delivery_start,duration_min,quantity_mwh,price_per_mwh"
# The state holds 1,000,000 / 1,000 tombstones per signer, so 1,100 overflow.
PARTICIPANT_COUNT, OVERFLOW_COUNT = 1_000, 1_100
BUYER, SELLER, DEBTOR, ROTATED, AGENT = (*(f"utility-00{index}" for index in range(4)), "exchange")


class Recorder:
    """A devnet whose clock starts 30 days in the past, and jumps during outages."""

    def __init__(self, directory: Path, executable: str) -> None:
        self.directory = directory
        self.executable = executable
        self.clock_offset_s = -30 * 86_400
        self.nodes = {"leader-0", "producer-0", "producer-1", "archive-0"}
        self.nodes |= {f"validator-{index}" for index in range(4)}
        self.first_delivery_s = 0
        self.phase = 0

    def run_command(self, command: str, *arguments: str) -> subprocess.CompletedProcess[str]:
        library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
        clock = {"FAKETIME": f"{self.clock_offset_s:+}", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
        return subprocess.run(
            [self.executable, *command.split(), *arguments],
            cwd=self.directory,
            env={**os.environ, **clock, "LD_PRELOAD": str(library)},
            capture_output=True,
            text=True,
        )

    def require_command(self, command: str) -> str:
        process = self.run_command(command)
        if process.returncode:
            sys.exit(f"{command} failed: {process.stderr}")
        return process.stdout

    def format_delivery(self, quarter_hour_count: int) -> str:
        unix_s = self.first_delivery_s + 900 * quarter_hour_count
        return f"{datetime.fromtimestamp(unix_s, UTC):%Y-%m-%dT%H:%M:%SZ}"

    def format_row(
        self,
        trade_id: str,
        delivery: int = 0,
        terms: str = "15,1.5,84.20",
        buyer: str = BUYER,
        zone: str = "zone-0",
    ) -> str:
        start = self.format_delivery(delivery)
        return f"{self.phase}-{trade_id},{buyer},{SELLER},{zone},{start},{terms}"

    def submit_rows(self, signer: str, rows: list[str], options: str = "") -> None:
        (self.directory / "trades.csv").write_text("\n".join([HEADER, *rows, ""]))
        command = f"submit --dir net --as {signer} --receipts receipts --timeout-s 2 {options}"
        process = self.run_command(command, "trades.csv")
        outcomes = Counter(line.split("\t")[1] for line in process.stdout.splitlines())
        print(signer, options, rows[0].split(",")[0], dict(outcomes) or process.stderr[:150])

    def print_command(self, command: str, *arguments: str) -> None:
        process = self.run_command(command, *arguments)
        print(command, *arguments, (process.stdout or process.stderr)[-150:].strip())

    def apply_action(self, action: str, *arguments: str) -> None:
        self.print_command(f"transaction apply --dir net {action}", *arguments)

    def restart_nodes(self, executable: str, outage_s: int) -> None:
        self.require_command("devnet down --dir net")
        self.executable = executable
        self.clock_offset_s += outage_s
        self.require_command(f"devnet start --dir net {' '.join(self.nodes)}")
        self.run_command("status --genesis net/genesis.json --wait-s 10")

    def record_trades(self) -> None:
        row = self.format_row
        terms = ["15,1.5,84.20", "30,0.001,-12.05", "60,250,0"]
        rows = [row(f"agent-{n}", 4 * (n % 5), terms[n % 3]) for n in range(300)]
        for _ in range(2):
            self.submit_rows(AGENT, rows)
        self.submit_rows(AGENT, [row("agent-0", 40), row("late", -8), row("far", 96 * 8)])
        self.submit_rows(AGENT, [row("very-far", 96 * 45)])
        names = [f"open-{n}" for n in range(40)] + ["long-" + "x" * 90]
        self.submit_rows(BUYER, [row(name) for name in names])
        self.submit_rows(SELLER, [row(name) for name in names[8:40]] + [row("open-0", 41)])
        self.submit_rows(BUYER, [row("open-1", 42)])
        self.submit_rows(BUYER, [row("open-2", 43), row("open-3", 44)], "--replace")
        self.submit_rows(BUYER, [row("open-2")], "--replace")
        self.submit_rows(SELLER, [row("open-2")])
        self.submit_rows(AGENT, [row("open-4", 45)])
        withdrawal = f"withdraw --dir net --as {BUYER} --buyer {BUYER} --seller {SELLER}"
        self.print_command(f"{withdrawal} --timeout-s 4 {self.phase}-open-5")
        self.submit_rows(SELLER, [row("open-5")])

    def record_overflow(self) -> None:
        row = self.format_row
        self.submit_rows(AGENT, [row(f"many-{n}") for n in range(OVERFLOW_COUNT)])
        self.submit_rows(BUYER, [row(f"many-{n}", 50) for n in range(OVERFLOW_COUNT)])
        self.submit_rows(BUYER, [row("beyond-limit", 51)])
        self.submit_rows(BUYER, [row("beyond-limit")], "--replace")
        self.submit_rows(SELLER, [row("beyond-limit")])

    def record_payments(self) -> None:
        references = [f"BANK-{self.phase}", f"bank {self.phase}", "BANK-0", "B\u0410NK-O"]
        for reference in [*references, f"\u03bd-\u042b-{self.phase}", f"\u00dcb-{self.phase}"]:
            self.apply_action(f"payment-from {BUYER} 100.5 --reference", reference)
        self.apply_action(f"payment-to {SELLER} 7 --reference OUT-{self.phase}")
        self.apply_action(f"payment-to {DEBTOR} 1000 --reference OVER-{self.phase}")

    def record_administration(self) -> None:
        row, name = self.format_row, f"member-{self.phase}"
        for key in (name, f"{name}-new", f"{name}-operator", f"{name}-auditor"):
            self.require_command(f"keygen --role participant --output {key}")
        self.apply_action(f"set-credit-limit {DEBTOR} 10")
        self.submit_rows(AGENT, [row("credit", buyer=DEBTOR)])
        self.apply_action(f"suspend {DEBTOR}")
        self.submit_rows(AGENT, [row("suspended", 52, buyer=DEBTOR)])
        self.apply_action(f"reinstate {DEBTOR}")
        self.apply_action(f"revoke-agent {DEBTOR} {AGENT}")
        self.submit_rows(AGENT, [row("revoked", buyer=DEBTOR)])
        self.apply_action(f"authorise-agent {DEBTOR} {AGENT}")
        for _ in range(2):
            self.apply_action(f"admit {name} --public-key {name}.public.json --credit-limit 500")
        rows = [row("rotated", 53, buyer=name)]
        self.submit_rows(name, rows, f"--key {name}.secret.json")
        self.submit_rows(name, [row("rotated", 55, buyer=name)], f"--key {name}.secret.json --replace")
        self.submit_rows(SELLER, [row("rotated", 56, buyer=name)])
        for key in (f"{name}-new", name):
            self.apply_action(f"rotate-key {name} --public-key {key}.public.json")
        for role in ("operator", "auditor"):
            self.apply_action(f"add-{role} {name}-{role} --public-key {name}-{role}.public.json")
            self.apply_action(f"remove-{role} {name}-{role}")
        self.apply_action("set-operator-threshold 2")
        self.apply_action(f"add-zone added-{self.phase}")
        self.apply_action("suspend-zone zone-1")
        self.submit_rows(AGENT, [row("zone", zone="zone-1")])
        self.apply_action("reinstate-zone zone-1")
        self.apply_action("set-price-limit 50")
        self.apply_action("set-quantity-limit 5000")
        self.submit_rows(AGENT, [row("limit")])
        self.apply_action("set-price-limit 9999")
        self.apply_action("set-pending-quota 2")
        self.submit_rows(ROTATED, [row(f"quota-{n}", 54, buyer=ROTATED) for n in range(4)])
        self.apply_action("set-pending-quota 500000")
        self.apply_action("set-network-delay 60")

    def apply_file(self, action: str, lines: list[str], options: str = "") -> None:
        (self.directory / "rows.csv").write_text("\n".join([*lines, ""]))
        self.apply_action(f"{action} rows.csv {options}")

    def record_exposure(self) -> None:
        """Leaves short positions in each of the first quarter-hours, which the outages release."""
        row = self.format_row
        self.apply_action("set-currency CHF")
        self.apply_action(f"set-collateral {SELLER} 2500.5")
        for zone, price in [("zone-0", 40), ("zone-2", 75.25), ("zone-3", 9), ("zone-3", 0), ("nowhere", 1)]:
            self.apply_action(f"set-risk-price {zone} {price}")
        terms = ["15,1.501,84.20", "15,0.001,-12.05", "15,25,0"]
        for first, count in [(0, 290), (290, 9), (299, 40)]:
            indexes = range(first, first + count)
            rows = [row(f"risk-{n}", n % 23, terms[n % 3], f"utility-01{n % 7}", f"zone-{n % 4}") for n in indexes]
            self.submit_rows(AGENT, rows)
        self.apply_action("set-risk-price zone-1 12.34")
        self.apply_action("set-risk-price zone-0 41")
        self.submit_rows(AGENT, [row("uncovered", 9, "15,4000,-0.01", zone="zone-2")])

    def record_cycles(self) -> None:
        fund, cycle = f"fund-{self.phase}", f"cycle-{self.phase}"
        self.require_command(f"keygen --role participant --output {fund}")
        self.apply_action(f"open-house-account {fund} --public-key {fund}.public.json --credit-limit 9000")
        for _ in range(2):
            self.apply_action(f"close-cycle {cycle} --value-date {self.format_delivery(96)[:10]}")
        self.apply_action("set-currency EUR")
        rows = [
            f"{BUYER},from_participant,50,ROW-{self.phase}-1,{cycle}",
            f"{BUYER},from_participant,50,ROW-{self.phase}-I,{cycle}",
            f"{SELLER},to_participant,20,ROW-{self.phase}-2,{cycle}",
            f"{SELLER},from_participant,20,ROW-{self.phase}-3,{cycle}",
            f"{SELLER},to_participant,99999999,ROW-{self.phase}-4,{cycle}",
            f"utility-010,from_participant,99999,ROW-{self.phase}-5,{cycle}",
            f"{DEBTOR},from_participant,3.25,ROW-{self.phase}-6,",
        ]
        for _ in range(2):
            header = "participant,direction,amount,reference,cycle"
            self.apply_file("record-payments", [header, *rows], "--allow-similar-reference")
            self.apply_action(f"reverse-payment-from {BUYER} 50 --reference ROW-{self.phase}-1")
            entries = ["participant,amount", f"{BUYER},-500", f"{SELLER},-500", f"{fund},1000"]
            self.apply_file("post-entries", entries, f"--reference FEES-{self.phase}")
        self.apply_action(f"reverse-payment-to {SELLER} 20 --reference ROW-{self.phase}-2")
        self.apply_action(f"transfer {fund} {BUYER} 30 --reference COVER-{self.phase} --to-cycle {cycle}")
        self.apply_action(f"transfer {SELLER} {fund} 30 --reference TAKE-{self.phase} --from-cycle {cycle}")
        self.apply_action(f"payment-from {BUYER} 12 --reference PLAIN-{self.phase}-O")
        self.apply_action(f"payment-from {BUYER} 12 --reference PLAIN-{self.phase}-0 --allow-similar-reference")

    def record_bookings(self) -> None:
        lookup = f"trade --dir net --as {BUYER} --buyer {BUYER} --seller {SELLER}"
        for index in (20, 21):
            self.print_command(f"{lookup} --receipt {self.phase}-{index}.json {self.phase}-agent-{index}")
        for _ in range(2):
            self.apply_action(f"cancel-trade {self.phase}-20.json")
        self.apply_action(f"cancel-trade {self.phase}-21.json --replacement-id {self.phase}-new --price-per-mwh 70.55")
        self.apply_action(f"suspend {SELLER}")
        rows = [self.format_row(f"close-{n}", 4 * n, f"60,{1 + 900 * n},10", f"fund-{self.phase}") for n in range(2)]
        (self.directory / "close-out.csv").write_text("\n".join([HEADER, *rows, ""]))
        name = f"close-out-{self.phase}.json"
        self.print_command(f"close-out --dir net --as operator-0 --participant {SELLER} --output {name} close-out.csv")
        for signer in ("operator-0", "operator-1"):
            self.print_command(f"transaction sign --dir net --as {signer} {name}")
        self.print_command(f"transaction submit --dir net --receipts receipts {name}")
        self.apply_action(f"reinstate {SELLER}")

    def record_node_change(self) -> None:
        added, removed = f"validator-{4 + self.phase}", f"validator-{self.phase}"
        self.require_command(f"devnet change --dir net --add {added} --remove {removed}")
        self.nodes ^= {added, removed}
        self.require_command("devnet change --dir net --rekey producer-1")

    def record_outages(self) -> None:
        """Passes the first gate and extends it in the hold, and then passes its retention."""
        row = self.format_row
        self.restart_nodes(self.executable, 2_700)
        self.restart_nodes(self.executable, 900)
        times = f"--first-delivery {self.format_delivery(0)} --closes-at {self.format_delivery(4)}"
        self.apply_action(f"extend-gate {times}")
        self.submit_rows(SELLER, [row("open-6")])
        self.restart_nodes(self.executable, 3 * 3_600)
        self.submit_rows(AGENT, [row("agent-5", 60)])
        time.sleep(11)
        rows = [row("agent-0", 40), row("agent-5", 60), row("agent-10", 60), row("open-2", 43)]
        self.submit_rows(AGENT, rows)
        self.submit_rows(BUYER, [row(f"many-{n}", 50) for n in (0, OVERFLOW_COUNT - 1)])
        for outage_s in (7 * 86_400 - 2 * 3_600, 900, 86_400):
            self.restart_nodes(self.executable, outage_s)
        time.sleep(11)

    def record_phase(self) -> None:
        self.first_delivery_s = (int(time.time()) + self.clock_offset_s) // 900 * 900 + 1_800
        self.record_trades()
        self.record_administration()
        self.record_payments()
        self.record_overflow()
        self.record_exposure()
        self.record_cycles()
        self.record_bookings()
        self.record_node_change()
        self.record_outages()
        self.phase += 1


def main() -> None:
    output_path, *executables = (str(Path(argument).resolve()) for argument in sys.argv[1:])
    with tempfile.TemporaryDirectory() as directory:
        recorder = Recorder(Path(directory), executables[0])
        sizes = f"--validators 4 --producers 2 --leaders 1 --participants {PARTICIPANT_COUNT}"
        recorder.require_command(f"devnet up --dir net --archives 1 {sizes}")
        try:
            for executable in executables:
                if recorder.phase:
                    recorder.restart_nodes(executable, 0)
                recorder.record_phase()
            recorder.require_command("audit export --dir net --as auditor --output chain.export")
        finally:
            recorder.require_command("devnet down --dir net")
        verdict = recorder.require_command("audit replay --genesis net/genesis.json chain.export")
        print(verdict)
        Path(directory, "replay.txt").write_text(verdict)
        with tarfile.open(output_path, "w:gz") as archive:
            for name in ("net/genesis.json", "chain.export", "replay.txt"):
                archive.add(Path(directory, name), Path(name).name)


if __name__ == "__main__":
    main()
