#!/usr/bin/env python3
"""Kills machines under a running benchmark, each time the one that leads the voters, and times the recovery.

    benchmarks/failover.py [--kills N] [--together N] WORKLOAD [OPTIONS]

For each kill it prints the seconds until `status` showed a new epoch, and until every copy was restored.
Both are late by up to one call of `status`. Then comes the benchmark's own verdict, and its longest
acquire and unlock: no lock was out of service for longer. The benchmark must run long enough.
"""

import argparse
import json
import os
import pathlib
import signal
import subprocess
import sys
import time

LOCKCLOCK = pathlib.Path(__file__).resolve().parent.parent / "target/release/lockclock"
NAME = f"failover{os.getpid()}"
PAUSE_S = 1.0


def status_when(job, wanted):
    while job.poll() is None:
        answer = subprocess.run([LOCKCLOCK, "status", "--name", NAME, "--json"], capture_output=True, check=False)
        if answer.returncode == 0 and wanted(status := json.loads(answer.stdout)):
            return status
        time.sleep(0.01)
    sys.exit(f"the job ended with status {job.returncode}")


def living(status):
    return [node for node in status["nodes"] if node["state"] == "up"]


def is_led(status):
    return any(node["id"] == status["leader"] and node["workers"] for node in living(status))


def kill(job, together):
    before = status_when(job, is_led)
    nodes = sorted(living(before), key=lambda node: node["id"] != before["leader"])
    machines = list(dict.fromkeys(node["machine"] for node in nodes))[:together]
    began = time.monotonic()
    for node in nodes:
        if node["machine"] in machines:
            os.kill(node["pid"], signal.SIGKILL)
    status_when(job, lambda status: status["epoch"] > before["epoch"])
    dropped = time.monotonic() - began
    status_when(job, lambda status: status["under_replicated"] == 0)
    print(f"machines {machines}: dropped after {dropped:.2f} s, repaired after {time.monotonic() - began:.2f} s", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False)
    parser.add_argument("--kills", type=int, default=1, metavar="N")
    parser.add_argument("--together", type=int, default=1, metavar="N", help="machines to kill each time")
    arguments, benchmark = parser.parse_known_args()
    command = [LOCKCLOCK, "bench", *benchmark, "--on-failure", "continue", "--name", NAME, "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as job:
        for _ in range(arguments.kills):
            status_when(job, is_led)
            time.sleep(PAUSE_S)
            kill(job, arguments.together)
        result = json.loads(job.communicate()[0])
    print({key: result[key] for key in ("ok", "error", "sections", "dead_workers", "acquire_max_us", "unlock_max_us")})
    sys.exit(job.returncode)


if __name__ == "__main__":
    main()
