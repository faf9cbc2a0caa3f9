#!/usr/bin/env python3
"""Counts the round trips that a program waits for, one after another.

It runs a job at `--link 2ms` and at `--link 20ms`, and divides the difference in time by 18 ms. Computing takes as
long in both runs and cancels out, so make the problem small. If the program's last line is JSON, its times are
treated likewise: those whose keys are `seconds` or end in `_ms`.

    OMP_NUM_THREADS=4 benchmarks/round_trips.py target/release/lockclock run --nodes 4 -- build/solver --side 32 --steps 20
"""

import json
import subprocess
import sys
import time

NEAR, FAR = 2, 20  # milliseconds


def milliseconds(command, round_trip):
    """The times of one run, by name."""
    lockclock, subcommand, *rest = command
    start = time.monotonic()
    run = subprocess.run([lockclock, subcommand, "--link", f"{round_trip}ms", *rest], stdout=subprocess.PIPE, check=True)
    times = {"launch_to_exit": (time.monotonic() - start) * 1e3}
    try:
        printed = json.loads(run.stdout.splitlines()[-1]).items()
    except (IndexError, ValueError, AttributeError):
        return times
    for key, value in printed:
        if key == "seconds":
            times[key] = value * 1e3
        elif key.endswith("_ms"):
            times[key] = value
    return times


if __name__ == "__main__":
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    near, far = (milliseconds(sys.argv[1:], round_trip) for round_trip in (NEAR, FAR))
    for key in near:
        trips = (far[key] - near[key]) / (FAR - NEAR)
        print(f"{key}: {trips:.1f} round trips ({near[key]:.1f} ms at {NEAR} ms, {far[key]:.1f} ms at {FAR} ms)")
