#!/usr/bin/env python3
"""Measures latency against throughput on default devnets, and plots it.

`measure` rewrites docs/data/latency.csv, and `plot` draws docs/images/latency.png from it.
"""

import argparse
import csv
import json
import subprocess
import tempfile
from pathlib import Path

from matplotlib.figure import Figure

REPOSITORY = Path(__file__).resolve().parent.parent
DATA_FILE = REPOSITORY / "docs/data/latency.csv"
IMAGE_FILE = REPOSITORY / "docs/images/latency.png"
RATES_BY_SIGNING = {
    "two-sided": [3_000, 30_000, 60_000, 80_000, 100_000],
    "agent": [3_000, 60_000, 100_000, 150_000, 180_000],
}
COLUMNS = ["signing", "rate", "missing_count", "p50_ms", "p99_ms"]


def measure_rate(binary: Path, data_root: Path | None, signing: str, rate: int) -> list[object]:
    """Runs 10 s of load after 4 s of warm-up on a new devnet, and returns a row of COLUMNS."""
    with tempfile.TemporaryDirectory(dir=data_root) as directory:
        devnet, report_file = Path(directory, "devnet"), Path(directory, "report.json")
        subprocess.run([binary, "devnet", "up", "--dir", devnet], check=True)
        try:
            options = f"--signing {signing} --rate {rate} --duration-s 14 --warm-up-s 4".split()
            # An overloaded run exits with 1, and its report says what is missing.
            subprocess.run([binary, "bench", "--dir", devnet, "--report", report_file, *options], check=False)
        finally:
            subprocess.run([binary, "devnet", "down", "--dir", devnet], check=True)
        report = json.loads(report_file.read_text())
    latency = report["latency_ms"]
    return [signing, rate, report["missing_count"], latency["p50"], latency["p99"]]


def measure_latency(binary: Path, data_root: Path | None) -> None:
    rows = [
        measure_rate(binary, data_root, signing, rate) for signing, rates in RATES_BY_SIGNING.items() for rate in rates
    ]
    with DATA_FILE.open("w", newline="") as file:
        csv.writer(file, lineterminator="\n").writerows([COLUMNS, *rows])


def plot_latency() -> None:
    with DATA_FILE.open(newline="") as file:
        rows = [row for row in csv.DictReader(file) if row["p99_ms"]]
    figure = Figure(figsize=(7, 4), layout="constrained")
    axes = figure.subplots()
    for signing, colour in zip(RATES_BY_SIGNING, ["C0", "C1"], strict=True):
        series = [row for row in rows if row["signing"] == signing]
        rates = [int(row["rate"]) / 1000 for row in series]
        for percentile, style in [("p99", "o-"), ("p50", ".--")]:
            latencies = [float(row[f"{percentile}_ms"]) for row in series]
            axes.plot(rates, latencies, style, color=colour, label=f"{signing}, {percentile}")
    axes.set_yscale("log")
    ticks = [300, 500, 1000, 2000, 5000, 10000]
    axes.set_yticks(ticks, labels=[f"{tick:,}" for tick in ticks])
    axes.minorticks_off()
    axes.set_xlabel("Offered load (thousand trades/s)")
    axes.set_ylabel("Submission to verified receipt (ms)")
    axes.set_title("110 nodes on one machine, 500 ms blocks, data on tmpfs")
    axes.grid(alpha=0.3)
    axes.legend()
    figure.savefig(IMAGE_FILE, dpi=120)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=["measure", "plot"])
    parser.add_argument("--binary", type=Path, default=REPOSITORY / "target/release/hinterland")
    parser.add_argument("--data-root", type=Path, default=Path("/dev/shm"), help="where the devnets store their data")
    arguments = parser.parse_args()
    if arguments.command == "measure":
        measure_latency(arguments.binary, arguments.data_root)
    plot_latency()


if __name__ == "__main__":
    main()
