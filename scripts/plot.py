#!/usr/bin/env python3
"""Draw DIRECTORY/NAME.svg for each plot in DIRECTORY/data.json.

A series has one list of runs per x value. The line is their median, and the band their range.
With "isOrdinal", the x values are evenly spaced. With "isLogarithmic", the y axis is logarithmic and starts at 1.
"""

import argparse
import json
import math
import statistics
from html import escape
from pathlib import Path

DEFAULT_DIRECTORY = Path(__file__).resolve().parent.parent / "docs" / "plots"
WIDTH, HEIGHT = 640, 280
LEFT, RIGHT, TOP, BOTTOM = 80, 610, 35, 230
COLORS = ["#0072b2", "#d55e00", "#009e73", "#cc79a7"]


def choose_ticks(maximum):
    """Return about five round values from 0 to at least maximum."""
    magnitude = 10 ** math.floor(math.log10(maximum / 6))
    step = next(magnitude * factor for factor in (1, 2, 5, 10) if magnitude * factor >= maximum / 6)
    return [index * step for index in range(math.ceil(maximum / step) + 1)]


def format_text(x, y, text, attributes='text-anchor="middle"'):
    return f'<text x="{x:.0f}" y="{y:.0f}" {attributes}>{escape(text)}</text>'


def generate_elements(plot):
    x_ticks = plot["x"] if plot.get("isOrdinal") else choose_ticks(max(plot["x"]))
    maximum = max(max(map(max, runs)) for runs in plot["series"].values())
    y_ticks, transform_y = choose_ticks(maximum), float
    if plot.get("isLogarithmic"):
        y_ticks, transform_y = [10**exponent for exponent in range(math.ceil(math.log10(maximum)) + 1)], math.log10

    def scale_x(value):
        fraction = x_ticks.index(value) / (len(x_ticks) - 1) if plot.get("isOrdinal") else value / x_ticks[-1]
        return LEFT + (RIGHT - LEFT) * fraction

    def scale_y(value):
        return BOTTOM - (BOTTOM - TOP) * transform_y(value) / transform_y(y_ticks[-1])

    def format_points(values):
        return [f"{scale_x(x):.1f},{scale_y(y):.1f}" for x, y in zip(plot["x"], values)]

    yield f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{HEIGHT}" font-family="sans-serif" font-size="12">'
    yield '<rect width="100%" height="100%" fill="white"/>'
    for tick in x_ticks:
        yield f'<path d="M{scale_x(tick):.0f} {TOP}V{BOTTOM}" stroke="#ddd"/>'
        yield format_text(scale_x(tick), BOTTOM + 18, f"{tick:,.10g}")
    for tick in y_ticks:
        yield f'<path d="M{LEFT} {scale_y(tick):.0f}H{RIGHT}" stroke="#ddd"/>'
        yield format_text(LEFT - 6, scale_y(tick) + 4, f"{tick:,.10g}", 'text-anchor="end"')
    yield format_text((LEFT + RIGHT) / 2, HEIGHT - 10, plot["xLabel"])
    yield format_text(-(TOP + BOTTOM) / 2, 14, plot["yLabel"], 'text-anchor="middle" transform="rotate(-90)"')
    for index, (label, runs) in enumerate(plot["series"].items()):
        color = COLORS[index % len(COLORS)]
        band = " ".join(format_points(map(min, runs)) + format_points(map(max, runs))[::-1])
        line = " ".join(format_points(map(statistics.median, runs)))
        yield f'<polygon points="{band}" fill="{color}" opacity="0.2"/>'
        yield f'<polyline points="{line}" fill="none" stroke="{color}" stroke-width="2"/>'
        yield format_text(LEFT + (RIGHT - LEFT) * index / len(plot["series"]), TOP - 14, label, f'fill="{color}"')
    yield "</svg>"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", nargs="?", type=Path, default=DEFAULT_DIRECTORY, help="default: docs/plots")
    directory = parser.parse_args().directory
    for name, plot in json.loads((directory / "data.json").read_text()).items():
        (directory / f"{name}.svg").write_text("\n".join(generate_elements(plot)) + "\n")


if __name__ == "__main__":
    main()
