#!/usr/bin/env python3
"""Draws docs/images/scaling.png from docs/data/scaling.csv: latency and each role's cost against validator count."""

import csv
from collections import defaultdict
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure

REPOSITORY = Path(__file__).resolve().parent.parent
DATA_FILE = REPOSITORY / "docs/data/scaling.csv"
IMAGE_FILE = REPOSITORY / "docs/images/scaling.png"
TITLES_BY_METRIC = {
    "latency_ms": "Latency (ms)",
    "cpu_cores": "CPU per node (cores)",
    "memory_mib": "Memory per node (MiB)",
    "egress_mbit_s": "Mean egress per node (Mbit/s)",
}


def plot_metric(axes: Axes, rows: list[dict[str, str]]) -> None:
    """Draws one line for each `series` in `rows`."""
    series: defaultdict[str, dict[int, float]] = defaultdict(dict)
    for row in rows:
        series[row["series"]][int(row["validator_count"])] = float(row["value"])
    for label, points in series.items():
        axes.plot(list(points), list(points.values()), "o-", label=label)
    axes.set_xticks(sorted({int(row["validator_count"]) for row in rows}))
    axes.set_xlabel("Validators")
    axes.set_ylim(bottom=0)
    axes.grid(alpha=0.3)
    axes.legend()


def main() -> None:
    with DATA_FILE.open(newline="") as file:
        rows = list(csv.DictReader(file))
    figure = Figure(figsize=(9, 6), layout="constrained")
    figure.suptitle("3,000 trades/s at one site, with the validators on 100 machines")
    for index, (metric, title) in enumerate(TITLES_BY_METRIC.items(), start=1):
        axes = figure.add_subplot(2, 2, index, title=title)
        plot_metric(axes, [row for row in rows if row["metric"] == metric])
    figure.savefig(IMAGE_FILE, dpi=100)


if __name__ == "__main__":
    main()
