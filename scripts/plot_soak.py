#!/usr/bin/env python3
"""Draws docs/images/soak.png from docs/data/soak-samples.csv and docs/data/soak-segments.csv."""

import csv
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure

REPOSITORY = Path(__file__).resolve().parent.parent
IMAGE_FILE = REPOSITORY / "docs/images/soak.png"
MAX_MEMORY_MIB = 512

Rows = list[dict[str, str]]


def read_rows(name: str) -> Rows:
    with (REPOSITORY / f"docs/data/soak-{name}.csv").open(newline="") as file:
        return list(csv.DictReader(file))


def plot_column(axes: Axes, rows: Rows, time_column: str, column: str, style: str, label: str) -> None:
    minutes = [int(row[time_column]) / 60 for row in rows]
    axes.plot(minutes, [float(row[column]) for row in rows], style, label=label, linewidth=1)


def main() -> None:
    samples, segments = read_rows("samples"), read_rows("segments")
    trade_count = sum(int(row["settled_count"]) for row in segments)
    figure = Figure(figsize=(9, 9), layout="constrained")
    figure.suptitle(f"A soak of {trade_count // 10**6} million trades")
    memory, disk, latency, load = figure.subplots(4, sharex=True, height_ratios=[3, 3, 3, 1.5])
    for node in sorted({row["node"] for row in samples if row["node"].startswith("validator")}):
        rows = [row for row in samples if row["node"] == node]
        plot_column(memory, rows, "elapsed_s", "memory_mib", "-", node)
        plot_column(disk, rows, "elapsed_s", "disk_mib", "-", node)
    peaks = {}
    for row in sorted(samples, key=lambda row: int(row["peak_memory_mib"])):
        if row["node"].startswith("validator"):
            peaks[int(row["elapsed_s"])] = row
    plot_column(memory, [peaks[time] for time in sorted(peaks)], "elapsed_s", "peak_memory_mib", "k:", "Process peak")
    memory.axhline(MAX_MEMORY_MIB, color="gray", linestyle="--", label="Target")
    plot_column(latency, [row for row in segments if not row["fault"]], "start_s", "p99_ms", "o-", "No fault")
    plot_column(latency, [row for row in segments if row["fault"]], "start_s", "p99_ms", "x", "With a fault")
    plot_column(load, segments, "start_s", "load_average", "k-", "32 vCPU")
    labels = ["Resident memory (MiB)", "Data directory (MiB)", "p99 per segment (ms)", "Load average"]
    for axes, label in zip((memory, disk, latency, load), labels, strict=True):
        axes.set_ylabel(label)
        axes.set_ylim(bottom=0)
        axes.grid(alpha=0.3)
        axes.legend(ncols=6, fontsize="small")
    load.set_xlabel("Minutes")
    figure.savefig(IMAGE_FILE, dpi=100)


if __name__ == "__main__":
    main()
