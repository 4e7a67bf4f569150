"""Prints how long the nodes of one measurement lagged, and the p99 latency of each second.

Usage: summarize_lag.py OUTPUT_DIRECTORY

The directory is that of `hinterland-scenarios measure --output-directory`, run with
`RUST_LOG=info,phase=debug`. Times are in seconds from the start of the load.
"""

import json
import sys
from datetime import datetime
from pathlib import Path

# A node that publishes a block this long after the first node has not caught up.
MAX_CURRENT_DELAY_S = 1.0


def read_publication_times(log_file: Path, start_s: float) -> dict[int, float]:
    """Returns when the node last published each height."""
    lines = log_file.read_text().splitlines()
    records = [json.loads(line) for line in lines if '"phase":"published"' in line]
    return {record["height"]: datetime.fromisoformat(record["timestamp"]).timestamp() - start_s for record in records}


def main() -> None:
    directory = Path(sys.argv[1])
    report = json.loads((directory / "report.json").read_text())
    start_s = report["started_unix_ms"] / 1000
    nodes = [read_publication_times(path, start_s) for path in directory.glob("*-[0-9]*.log")]
    first_times: dict[int, float] = {}
    for times in nodes:
        for height, time in times.items():
            first_times[height] = min(time, first_times.get(height, time))

    last_late_times = []
    for times in nodes:
        late_times = [t for h, t in times.items() if t > first_times[h] + MAX_CURRENT_DELAY_S]
        if late_times and max(late_times) > 0:
            last_late_times.append(round(max(late_times), 1))
    behind_count = sum(max(times, default=0) + 2 < max(first_times) for times in nodes)
    print("last late block of each node:", *sorted(last_late_times))
    print("nodes behind at the end:", behind_count)
    latencies = [second["latency_ms"]["p99"] for second in report["seconds"]]
    print("p99 per second:", *("none" if ms is None else round(ms) for ms in latencies))


if __name__ == "__main__":
    main()
