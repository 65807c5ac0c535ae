#!/usr/bin/env python3
"""Draw docs/plots/NAME.svg for each plot in docs/plots/data.json. Needs matplotlib.

A series has one list of runs per x value. The line is their median, and the band their range.
"""

import json
import statistics
from pathlib import Path

from matplotlib import pyplot

PLOT_DIRECTORY = Path(__file__).resolve().parent.parent / "docs" / "plots"


def draw_plot(name, plot):
    figure, axes = pyplot.subplots(figsize=(6.4, 2.8), layout="constrained")
    for label, runs in plot["series"].items():
        axes.plot(plot["x"], list(map(statistics.median, runs)), marker=".", label=label)
        axes.fill_between(plot["x"], list(map(min, runs)), list(map(max, runs)), alpha=0.2)
    axes.set(xlabel=plot["xLabel"], ylabel=plot["yLabel"], ylim=(0, 1.1 * axes.get_ylim()[1]))
    axes.grid(alpha=0.3)
    axes.legend()
    figure.savefig(PLOT_DIRECTORY / f"{name}.svg", metadata={"Date": None})


def main():
    pyplot.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "tagstore"})
    for name, plot in json.loads((PLOT_DIRECTORY / "data.json").read_text()).items():
        draw_plot(name, plot)


if __name__ == "__main__":
    main()
