#!/usr/bin/env python3
"""Runs the lock benchmarks on emulated machines, and says what a section waited for and sent.

The machines are so far apart that round trips outweigh computing, even on a crowded host. Options that this script
does not know go to `lockclock run`.

    benchmarks/section_costs.py target/release/lockclock rain tape stock --on-failure continue

A section is *awaited* while another thread waits for one of its locks, and otherwise *quiet*. Each wait takes about a
round trip. Counts and bytes are the whole job's, with its start and its last check, so short runs overstate them.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

# Each benchmark's source, its threads on each node, and its arguments.
BENCHMARKS = {
    "rain": ("habits", 4, "--work 1 --basins 300"),
    "tape": ("habits", 8, "--work 2"),
    "stock": ("habits", 4, "--work 3"),
    "traded": ("habits", 4, "--work 3 --traded 1"),
    "tiles": ("chores", 4, "--work 1 --tiles 300"),
    "mail": ("chores", 8, "--work 2"),
    "bank": ("chores", 4, "--work 3"),
}
CAUSES = ["gap", "first_use", "stale", "other"]

Json = dict[str, Any]


def run(name: str, options: argparse.Namespace, others: list[str], folder: Path) -> tuple[Json, Json]:
    """What the program printed, and the job's report."""
    source, threads, arguments = BENCHMARKS[name]
    program, report = folder / source, folder / "report"
    if not program.exists():
        path = Path(__file__).with_name(f"{source}.c")
        subprocess.run([options.lockclock, "cc", "-O3", "-pthread", "-o", program, path, "-lm"], check=True)
    job = f"run --nodes {options.nodes} --link {options.link}".split() + ["--report", str(report), *others]
    arguments += f" --threads {threads * options.nodes} --seconds {options.seconds} {options.arguments}"
    command = [options.lockclock, *job, "--", program, *arguments.split()]
    done = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
    if done.returncode:
        sys.exit(f"{name} ended with status {done.returncode}: {done.stdout}")
    return json.loads(done.stdout.splitlines()[-1]), json.loads(report.read_text())


def describe_waits(counters: Json, kind: str, sections: int) -> str:
    each = {cause: counters[f"{kind}_waits_{cause}"] / max(sections, 1) for cause in [*CAUSES, "release", "call"]}
    causes = ", ".join(f"{cause} {each[cause]:.3f}" for cause in CAUSES)
    pages = sum(each[cause] for cause in CAUSES)
    others = f"{each['release']:.3f} at the unlock, {each['call']:.3f} calls to other threads"
    return f"{sections} {kind}: {pages:.3f} waits for pages ({causes}), {others}"


def describe(printed: Json, report: Json) -> list[str]:
    counters, sections = report["counters"], printed["sections"]
    purposes = sorted(report["bytes_by_purpose"].items(), key=lambda it: -it[1])[:5]
    busiest = printed["busiest"] / printed["seconds"]
    lines = [
        f"{printed['work']}: {printed['sections_per_s']} sections/s, {busiest:.0f} of the busiest lock",
        f"{report['wire_bytes'] // sections} wire bytes a section: "
        + ", ".join(f"{purpose} {count // sections}" for purpose, count in purposes),
        "ms, median/mean/slowest 1%: "
        + ", ".join(
            f"{part} " + "/".join(f"{printed[f'{part}_{figure}_ms']:g}" for figure in ["p50", "mean", "p99"])
            for part in ["wait", "held", "unlock"]
        ),
        f"{sections / max(counters['tokens'], 1):.1f} sections for each move of a token",
        f"{counters['loose_releases'] / sections:.0%} of releases loose, {counters['resent_packets']} packets resent",
    ]
    # Older releases do not count these.
    if (awaited := counters.get("awaited_sections")) is not None:
        lines.append(describe_waits(counters, "awaited", awaited))
        lines.append(describe_waits(counters, "quiet", counters["sections"] - awaited))
    return lines


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter, allow_abbrev=False)
    parser.add_argument("lockclock")
    parser.add_argument("names", nargs="+", choices=BENCHMARKS)
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--link", default="20ms")
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--arguments", default="", help="more for the program, as in --arguments='--seed 2'")
    options, others = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as folder:
        for name in options.names:
            print("\n    ".join(describe(*run(name, options, others, Path(folder)))), flush=True)


if __name__ == "__main__":
    main()
