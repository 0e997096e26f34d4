#!/usr/bin/python3
"""Plots the output of `vantage-sim --relay-timeline`, one panel per run."""

import argparse
import re
import statistics
from pathlib import Path

from matplotlib.figure import Figure

RelayRates = dict[str, list[float]]


def read_relay_rates(file: Path) -> RelayRates:
    """Return each relay's Mbit/s in each second."""
    rows = re.findall(r"^([a-z0-9-]+),([0-9.,]+)$", file.read_text(), re.MULTILINE)
    return {name: [float(value) for value in values.split(",")] for name, values in rows}


def compute_worst_variation(rates: RelayRates, windows: list[slice]) -> float:
    """Return the highest coefficient of variation of a relay in a window in which it sends."""
    return max(statistics.pstdev(series[window]) / statistics.fmean(series[window])
               for series in rates.values() for window in windows if any(series[window]))


def parse_window(text: str) -> slice:
    start, end = text.split("-")
    return slice(int(start), int(end))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", type=Path, help="a file's stem is its panel's title")
    parser.add_argument("--output", required=True, help="an SVG or PNG file")
    parser.add_argument("--window", action="append", required=True, type=parse_window,
                        help="seconds in which the load should be steady, such as 10-22")
    arguments = parser.parse_args()
    figure = Figure(figsize=(8, 0.6 + 1.7 * len(arguments.files)), layout="constrained")
    for index, file in enumerate(arguments.files):
        rates = read_relay_rates(file)
        title = f"{file.stem}: variation {compute_worst_variation(rates, arguments.window):.2f}"
        print(title)
        panel = figure.add_subplot(len(arguments.files), 1, index + 1, ylabel="Mbit/s")
        panel.set_title(title, loc="left", fontsize="medium")
        for name, series in rates.items():
            panel.plot(series, label=name if index == 0 else None, linewidth=1)
    figure.supxlabel("seconds", fontsize="medium")
    figure.legend(loc="upper right", ncols=6, fontsize="x-small")
    figure.savefig(arguments.output)


if __name__ == "__main__":
    main()
