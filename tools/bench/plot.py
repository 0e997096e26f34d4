"""Plots each system's p99 latency ratio against its goodput ratio, one point per scenario.

Usage: PYTHONPATH=tools python3 -m bench.plot bench/results.csv docs/internals/latency.svg
"""

import argparse
import csv
from collections import defaultdict
from pathlib import Path

import matplotlib
from matplotlib.figure import Figure

# Goodput ratio and p99 latency ratio.
Point = tuple[float, float]


def read_points(file: Path) -> dict[str, list[Point]]:
    """Return the points by system. An infinite p99 latency ratio is valid, and is not drawn."""
    points = defaultdict(list)
    for row in csv.DictReader(file.read_text().splitlines()):
        points[row["system"]].append((float(row["goodput_ratio"]), float(row["headline"])))
    return points


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path, help="CSV with system, headline and goodput_ratio")
    parser.add_argument("output", type=Path, help="an SVG or PNG file")
    arguments = parser.parse_args()
    figure = Figure(figsize=(7, 4), layout="constrained")
    panel = figure.add_subplot(xlabel="Goodput ratio (higher is better)", xlim=(0, 1),
                               ylabel="p99 of T / floor (lower is better)", yscale="log")
    for (system, points), marker in zip(read_points(arguments.results).items(), "osD^vP"):
        panel.plot(*zip(*points), marker, label=system, alpha=0.75)
    panel.set_yticks([1, 2, 5, 10, 20, 50, 100, 200])
    panel.yaxis.set_major_formatter("{x:g}")
    panel.grid(alpha=0.3)
    panel.legend(loc="upper left", bbox_to_anchor=(1, 1))
    # Text elements and fixed ids keep the SVG small and reproducible.
    with matplotlib.rc_context({"svg.fonttype": "none", "svg.hashsalt": "vantage"}):
        figure.savefig(arguments.output, metadata={"Date": None})


if __name__ == "__main__":
    main()
