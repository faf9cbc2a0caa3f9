#!/usr/bin/env python3
"""Runs a benchmark on this machine, and watches it from outside.

    unshare --user --map-root-user --net benchmarks/watch.py [--kill NODE --after SECONDS] WORKLOAD [OPTIONS]

Prints the benchmark's JSON with more keys. `loopback_bytes` is what the loopback interface carried from the
job's start to its end; in a network namespace of its own, as above, nothing else is counted. `node_mib`,
`least_node_mib` and `worker_mib` are the resident memory of the largest node, the smallest node and the
largest worker, once a second, and `page_tables_mib` is the most that the kernel keeps beside that for a
worker. With --kill, that node's process is killed on the way.
"""

import argparse
import collections
import json
import os
import pathlib
import signal
import subprocess
import sys
import time

LOCKCLOCK = pathlib.Path(__file__).resolve().parent.parent / "target/release/lockclock"
NAME = f"watched{os.getpid()}"


def loopback_bytes():
    lines = pathlib.Path("/proc/net/dev").read_text().splitlines()
    return next(int(line.split(":")[1].split()[0]) for line in lines if line.strip().startswith("lo:"))


def mib(pid, key):
    try:
        lines = pathlib.Path(f"/proc/{pid}/status").read_text().splitlines()
    except OSError:
        return 0
    return next((round(int(line.split()[1]) / 1024, 1) for line in lines if line.startswith(key)), 0)


def note_memory(nodes, watched):
    sizes = [mib(node["pid"], "VmRSS") for node in nodes]
    workers = [pid for node in nodes for pid in node["workers"]]
    watched["node_mib"].append(max(sizes, default=0))
    watched["least_node_mib"].append(min(sizes, default=0))
    watched["worker_mib"].append(max((mib(pid, "VmRSS") for pid in workers), default=0))
    watched["page_tables_mib"].append(max((mib(pid, "VmPTE") for pid in workers), default=0))


def job_nodes():
    status = subprocess.run([LOCKCLOCK, "status", "--name", NAME, "--json"], capture_output=True, check=False)
    return json.loads(status.stdout)["nodes"] if status.returncode == 0 else []


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("--kill", type=int, metavar="NODE")
    parser.add_argument("--after", type=float, default=5, metavar="SECONDS")
    arguments, benchmark = parser.parse_known_args()
    if loopback_bytes() == 0:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)

    before, began = loopback_bytes(), time.monotonic()
    job = subprocess.Popen([LOCKCLOCK, "bench", *benchmark, "--name", NAME, "--json"], stdout=subprocess.PIPE)
    seen, watched, output = [], collections.defaultdict(list), None
    while output is None:
        try:
            output = job.communicate(timeout=1)[0]
        except subprocess.TimeoutExpired:
            if not (seen and all(node["workers"] for node in seen)):
                seen = job_nodes()
            note_memory(seen, watched)
            if seen and arguments.kill is not None and time.monotonic() - began >= arguments.after:
                os.kill(seen[arguments.kill]["pid"], signal.SIGKILL)
                watched["killed_unix_ms"], arguments.kill = round(time.time() * 1000), None
    if output:
        print(json.dumps({**json.loads(output), **watched, "loopback_bytes": loopback_bytes() - before}))
    sys.exit(job.returncode)


if __name__ == "__main__":
    main()
