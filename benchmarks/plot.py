#!/usr/bin/env python3
"""Draws benchmark results. Needs matplotlib (Debian's python3-matplotlib).

plot.py compare  RESULTS PICTURE    the lines that compare.py printed: medians as bars, runs as dots
plot.py timeline RESULTS PICTURE    lines of `lockclock bench --json`: rate and longest wait over time
"""

import collections
import json
import pathlib
import statistics
import sys

import matplotlib

matplotlib.use("Agg")
from matplotlib import pyplot, ticker

OURS, OTHERS = "#a51818", "#8d9bb3"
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


def main():
    plots = {"compare": compare, "timeline": timeline}
    if len(sys.argv) != 4 or sys.argv[1] not in plots:
        sys.exit(__doc__)
    kind, source, target = sys.argv[1], pathlib.Path(sys.argv[2]), pathlib.Path(sys.argv[3])
    results = [json.loads(line) for line in source.read_text().splitlines()]
    pyplot.rcParams.update({"axes.spines.top": False, "axes.spines.right": False, "svg.fonttype": "none"})
    plots[kind](results)
    pyplot.savefig(target, dpi=110)


if __name__ == "__main__":
    main()
