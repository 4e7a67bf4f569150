"""Times the client against a new devnet. Usage: measure_client.py TRADE_COUNT

The comparison with the Rust library needs the example `gateway_load` of the same build.
"""

import random
import statistics
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import timedelta
from decimal import Decimal
from pathlib import Path

from devnet import BINARY, DELIVERY_START, create_trade, start_devnet
from hinterland import verify_receipt

LATENCY_SAMPLE_COUNT = 30


@contextmanager
def measure_step(name: str) -> Iterator[None]:
    start = time.perf_counter()
    cpu_start = time.process_time()
    yield
    print(f"{name:24}{time.perf_counter() - start:8.3f} s, of which CPU {time.process_time() - cpu_start:.3f} s")


def measure_client(trade_count: int) -> None:
    generator = random.Random(0)
    trades = [
        create_trade(
            trade_id=f"T-{index}",
            seller=f"utility-{min(int(generator.paretovariate(1)), 39):03}",
            zone=f"zone-{generator.randrange(8)}",
            delivery_start=DELIVERY_START + timedelta(minutes=15 * generator.randrange(96)),
            quantity_mwh=Decimal(generator.randrange(1, 50_000)) / 1000,
            price_per_mwh=Decimal(generator.randrange(-2000, 20_000)) / 100,
        )
        for index in range(trade_count)
    ]
    with start_devnet() as devnet, devnet.create_client("exchange") as exchange:
        latencies_ms = []
        for _ in range(LATENCY_SAMPLE_COUNT):
            time.sleep(generator.uniform(0, 0.5))
            start = time.perf_counter()
            assert exchange.submit([create_trade(buyer="utility-002")]).get_resolutions()[0].outcome == "settled"
            latencies_ms.append(1000 * (time.perf_counter() - start))
        print(f"one trade: median {statistics.median(latencies_ms):.0f} ms, maximum {max(latencies_ms):.0f} ms")
        for name in ("submit", "submit again"):
            with measure_step(name):
                resolutions = exchange.submit(trades).get_resolutions()
            assert [(item.outcome, item.result.trade) for item in resolutions] == [("settled", item) for item in trades]
        with devnet.create_client("utility-000", verified_height=exchange.verified_height) as buyer:
            with measure_step("read_feed"):
                result_count = sum(len(block.results) for block in buyer.read_feed())
            assert result_count == trade_count
            with measure_step("get_account, positions"):
                account = buyer.get_account(with_positions=True)
            assert account.cash_balance == -sum(trade.quantity_mwh * trade.price_per_mwh for trade in trades)
            with measure_step("find_trade"):
                assert buyer.find_trade(*trades[0].identity).status == "settled"
        chain = devnet.load_chain()
    with measure_step("create_receipt, all"):
        receipts = [resolution.result.create_receipt() for resolution in resolutions]
    with measure_step("verify_receipt, all"):
        for receipt in receipts:
            verify_receipt(chain, receipt)


def measure_rust_library(trade_count: int) -> None:
    with start_devnet() as devnet:
        command = [Path(BINARY).parent / "examples/gateway_load", "--dir", devnet.directory, f"--burst={trade_count}"]
        print("Rust library:", subprocess.check_output(command, text=True), end="")


if __name__ == "__main__":
    measure_rust_library(int(sys.argv[1]))
    measure_client(int(sys.argv[1]))
