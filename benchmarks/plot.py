#!/usr/bin/env python3
"""Draws benchmark results. Needs matplotlib (Debian's python3-matplotlib).

plot.py compare  RESULTS PICTURE    the lines that compare.py printed: medians as bars, runs as dots
plot.py timeline RESULTS PICTURE    lines of `lockclock bench --json`: rate and longest wait over time
plot.py speedup  SPEEDUPS PICTURE   speedups.csv: each program's speed-up on 4, 16 and 64 machines
plot.py table    SPEEDUPS DOCUMENT  the same as a table, which replaces the one in docs/PERFORMANCE.md

A row of speedups.csv has the seconds of each run, with spaces between. A run that was stopped is written as >SECONDS.
"""

import collections
import csv
import json
import math
import pathlib
import re
import statistics
import sys

import matplotlib

matplotlib.use("Agg")
from matplotlib import patches, pyplot, ticker

OURS, OTHERS = "#a51818", "#8d9bb3"
MACHINES = {4: OTHERS, 16: "#1f4e8c", 64: OURS}
UNITS = {
    "sections_per_s": "sections a second (more is better)",
    "step_p50_us": "microseconds a step (less is better)",
    "wall_s": "seconds to the image (less is better)",
}


def compare(results):
    cases = collections.defaultdict(lambda: collections.defaultdict(list))
    for result in results:
        cases[result["case"], result["figure"]][result["system"]].append(result[result["figure"]])
    heights = [len(systems) for systems in cases.values()]
    size = (8, 0.3 * sum(heights) + 0.7 * len(cases))
    _, axes = pyplot.subplots(
        len(cases), squeeze=False, figsize=size, height_ratios=heights, layout="constrained"
    )
    for axis, ((case, figure), systems) in zip(axes.flat, cases.items()):
        for system, runs in systems.items():
            median = statistics.median(runs)
            axis.barh(system, median, color=OURS if system.startswith("lockclock") else OTHERS)
            axis.plot(runs, [system] * len(runs), ".", color="black", markersize=3)
            axis.annotate(
                f"  {median:,.{0 if median > 100 else 1}f}", (max(runs), system), va="center", fontsize=9
            )
        axis.set_title(f"{case}: {UNITS[figure]}", loc="left", fontsize=10)
        axis.xaxis.set_major_formatter(ticker.EngFormatter(sep=""))
        axis.margins(x=0.12)
        axis.invert_yaxis()


def timeline(results):
    _, (rates, waits) = pyplot.subplots(2, sharex=True, figsize=(8, 4.5), layout="constrained")
    for result in results:
        ticks = result["timeline"]
        seconds = [(index + 0.5) * ticks["tick_ms"] / 1000 for index in range(len(ticks["sections_per_s"]))]
        rates.plot(seconds, ticks["sections_per_s"], linewidth=1)
        waits.plot(
            seconds, [micros / 1000 or None for micros in ticks["longest_section_us"]], ".-", linewidth=1
        )
    rates.set(ylabel="sections a second", ylim=0)
    rates.yaxis.set_major_formatter(ticker.EngFormatter(sep=""))
    waits.set(xlabel="seconds", ylabel="longest section, ms", yscale="log")


def gain(row):
    """The speed-up of the median run, and how to write it. It is only a bound if a stopped run decides it."""
    runs = row["seconds"].split()
    native = float(row["native_seconds"])
    value = native / statistics.median(float(run.lstrip(">")) for run in runs)
    decimals = max(0, 1 - math.floor(math.log10(value)))
    if 2 * row["seconds"].count(">") >= len(runs):
        return value, f"under {math.ceil(value * 10**decimals) / 10**decimals:.{decimals}f}"
    return value, f"{value:.{decimals}f}"


def grouped(rows, *columns):
    groups = collections.defaultdict(dict)
    for row in rows:
        groups[tuple(row[column] for column in columns)][int(row["machines"])] = row
    return groups


def speedup(rows):
    programs = grouped(rows, "program", "origin", "mode")
    _, axis = pyplot.subplots(figsize=(8, 0.9 + 0.4 * len(programs)), layout="constrained")
    for line, sizes in enumerate(programs.values()):
        for machines, row in sizes.items():
            value, text = gain(row)
            height = line + (list(MACHINES).index(machines) - 1) * 0.28
            axis.barh(height, value - 1, 0.26, left=1, color=MACHINES[machines])
            axis.annotate(f" {text} ", (value, height), ha="left" if value >= 1 else "right", va="center", fontsize=8)
    names = [f"{program} ({origin}), {mode}" for program, origin, mode in programs]
    axis.set_yticks(range(len(names)), names)
    axis.set(xscale="log", xlabel="times as fast as the native program on one machine", ylim=(len(names) - 0.4, -0.6))
    values = [gain(row)[0] for row in rows]
    ticks = [2**power for power in range(-6, 7)]
    axis.set_xticks(ticks, [f"{tick}" if tick >= 1 else f"1/{1 / tick:.0f}" for tick in ticks])
    axis.set_xlim(min(values + [1]) / 3.5, max(values) * 1.5)
    axis.xaxis.set_minor_locator(ticker.NullLocator())
    axis.axvline(1, color="black", linewidth=0.8)
    keys = [patches.Patch(color=colour, label=f"{machines} machines") for machines, colour in MACHINES.items()]
    axis.legend(handles=keys, frameon=False, loc="lower right")


def table(rows):
    def cell(row):
        runs = "; ".join(row["seconds"].split()).replace(">", "over ")
        return f"**{gain(row)[1]}×** ({runs} s)"

    heads = ["Program", "Input", "Mode", "Native, s", *(f"{n} machines" for n in MACHINES), "First row of the profile"]
    lines = ["| " + " | ".join(heads) + " |", "|---" * len(heads) + "|"]
    inputs = grouped(rows, "program", "origin", "input", "mode", "native_seconds")
    for (program, origin, size, mode, native), sizes in inputs.items():
        cells = [cell(sizes[machines]) if machines in sizes else "" for machines in MACHINES]
        profile = "; ".join(f"on {machines}, {row['profile']}" for machines, row in sizes.items() if row["profile"])
        lines.append("| " + " | ".join([f"{program} ({origin})", size, f"`{mode}`", native, *cells, profile]) + " |")
    return "".join(line + "\n" for line in lines)


def main():
    plots = {"compare": compare, "timeline": timeline, "speedup": speedup}
    if len(sys.argv) != 4 or sys.argv[1] not in [*plots, "table"]:
        sys.exit(__doc__)
    kind, source, target = sys.argv[1], pathlib.Path(sys.argv[2]), pathlib.Path(sys.argv[3])
    lines = source.read_text().splitlines()
    results = list(csv.DictReader(lines) if source.suffix == ".csv" else map(json.loads, lines))
    if kind == "table":
        target.write_text(re.sub(r"(?m)^\| Program \| Input .*\n(\|.*\n)*", lambda _: table(results), target.read_text()))
        return
    pyplot.rcParams.update({"axes.spines.top": False, "axes.spines.right": False, "svg.fonttype": "none"})
    plots[kind](results)
    pyplot.savefig(target, dpi=110)


if __name__ == "__main__":
    main()
