#!/usr/bin/env python3
"""Runs lockclock and what one might use instead side by side on this machine, taking turns.

    make comparisons
    benchmarks/compare.py [--runs 3] [--seconds 5] [--systems lockclock,redis] [CASE ...] > results.jsonl
    benchmarks/plot.py compare results.jsonl picture.svg

Prints a line of JSON for each run, and a table to stderr. Needs these Debian packages:
redis-server libhiredis-dev openmpi-bin libopenmpi-dev etcd-server
"""

import argparse
import collections
import contextlib
import json
import os
import pathlib
import shlex
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from functools import partial

ROOT = pathlib.Path(__file__).resolve().parent.parent
BUILD = f"{ROOT}/build"

NODES = 8
REDIS_SHARDS = 12
ETCD_MEMBERS = 3
FLOOR_PORT, REDIS_PORT, REPLICA_PORT, ETCD_PORT, ETCD_PEER_PORT = 21000, 21100, 21200, 21300, 21400
PATIENCE_S = 600

Traffic = collections.namedtuple("Traffic", "workers locks skew")


def output_of(command):
    return subprocess.check_output(shlex.split(command), text=True, timeout=PATIENCE_S)


def result_of(command):
    return json.loads(output_of(command).splitlines()[-1])


def busy_cores():
    """How many cores other work is using just now. The load average would count our own last run."""

    def idle_s():
        return float(pathlib.Path("/proc/uptime").read_text().split()[1])

    before, glance_s = idle_s(), 0.25
    time.sleep(glance_s)
    return max(0, round(os.cpu_count() - (idle_s() - before) / glance_s))


def await_port(port):
    for _ in range(200):
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port)):
            return
        time.sleep(0.05)
    sys.exit(f"nothing listens on port {port}")


@contextlib.contextmanager
def servers(commands, ports):
    """Runs the commands in a scratch directory, from when they listen until the block ends."""
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as running:
        for command in commands:
            quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
            running.callback(
                running.enter_context(subprocess.Popen(shlex.split(command), cwd=directory, **quiet)).kill
            )
        for port in ports:
            await_port(port)
        yield


def bench(tree, options):
    result = result_of(f"{tree}/target/release/lockclock bench {options} --nodes {NODES} --json")
    del result["timeline"]
    return result


def lockclock(traffic, seconds, tree=ROOT):
    workload = "hot" if traffic.locks == 1 else f"records --locks {traffic.locks} --skew {traffic.skew}"
    return bench(tree, f"{workload} --workers {traffic.workers} --seconds {seconds}")


def floor(traffic, seconds):
    hosts = ",".join(f"127.0.0.{node + 1}" for node in range(NODES))
    rest = f"{hosts} 1 {traffic.workers // NODES} {int(time.time()) + 2} {seconds} {FLOOR_PORT}"
    nodes = [
        subprocess.Popen(f"{BUILD}/wire_floor udp {i} {rest}".split(), stdout=subprocess.PIPE)
        for i in range(NODES)
    ]
    return {"ok": True, "sections_per_s": sum(int(node.communicate()[0].split()[3]) for node in nodes)}


def redis(traffic, seconds):
    shards = min(REDIS_SHARDS, traffic.locks)
    server = (
        'redis-server --bind 127.0.0.1 --save "" --repl-diskless-sync-delay 0 --port {0} --dbfilename {0}.rdb'
    )
    primaries = [server.format(REDIS_PORT + i) for i in range(shards)]
    replicas = [
        f"{server.format(REPLICA_PORT + i)} --replicaof 127.0.0.1 {REDIS_PORT + i}" for i in range(shards)
    ]
    with servers(primaries + replicas, range(REDIS_PORT, REDIS_PORT + shards)):
        return result_of(
            f"{BUILD}/redis_records {REDIS_PORT} {shards} {traffic.workers} {traffic.locks} {traffic.skew} {seconds}"
        )


def mpi(traffic, seconds):
    over_tcp = "--mca pml ob1 --mca osc pt2pt --mca btl tcp,self --mca btl_tcp_if_include lo --mca oob_tcp_if_include lo"
    crowded = "--allow-run-as-root --oversubscribe --bind-to none --mca mpi_yield_when_idle 1"
    return result_of(
        f"mpirun {over_tcp} {crowded} -n {traffic.workers} {BUILD}/mpi_records {traffic.locks} {traffic.skew} {seconds}"
    )


def etcd(traffic, seconds):
    def member(i):
        client, peer = f"http://127.0.0.1:{ETCD_PORT + i}", f"http://127.0.0.1:{ETCD_PEER_PORT + i}"
        return (
            f"etcd --name m{i} --initial-cluster {cluster} --listen-client-urls {client} "
            f"--advertise-client-urls {client} --listen-peer-urls {peer} --initial-advertise-peer-urls {peer}"
        )

    cluster = ",".join(f"m{i}=http://127.0.0.1:{ETCD_PEER_PORT + i}" for i in range(ETCD_MEMBERS))
    with servers(map(member, range(ETCD_MEMBERS)), range(ETCD_PORT, ETCD_PORT + ETCD_MEMBERS)):
        client = f"{sys.executable} {ROOT}/benchmarks/etcd_records.py {ETCD_PORT} {ETCD_MEMBERS}"
        return result_of(f"{client} {traffic.workers} {traffic.locks} {traffic.skew} {seconds}")


def stencil(workers, seconds, sections_per_s=0):
    rate = f"--rate {sections_per_s * workers}" if sections_per_s else ""
    return bench(ROOT, f"stencil --workers {workers} --warmup 2 --seconds {seconds} {rate}")


def native_stencil(workers, seconds):
    return result_of(f"{ROOT}/target/release/examples/native_stencil {workers} 128 {seconds}")


def imaging(command, workers, _seconds):
    began = time.monotonic()
    digest = output_of(f"{command.format(workers)} --out {BUILD}/compare.png")
    return {"ok": True, "wall_s": round(time.monotonic() - began, 2), "answer": digest.strip()}


def cases(baseline):
    """For each case: the figure to compare, what each system is given, and the systems."""
    run = "{0}/target/release/lockclock run --nodes 4 --consistency auto"
    ranks = run + " --ranks {{}} -- {0}/build/rtm"
    threads = f"{BUILD}/rtm_threads --threads {{}}"
    locks = {"lockclock": lockclock, "redis": redis, "etcd": etcd}
    stencils = {
        "native": native_stencil,
        "lockclock": stencil,
        "lockclock-sections": partial(stencil, sections_per_s=1000),
    }
    imagers = {
        "native": partial(imaging, threads),
        "lockclock": partial(imaging, ranks.format(ROOT)),
        "lockclock-threads": partial(imaging, f"{run.format(ROOT)} -- {threads}"),
    }
    if baseline:
        locks["baseline"] = partial(lockclock, tree=baseline)
        imagers["baseline"] = partial(imaging, ranks.format(baseline))
    return {
        "uniform": ("sections_per_s", Traffic(64, 20_000, 0), {"floor": floor, **locks, "mpi": mpi}),
        "zipf": ("sections_per_s", Traffic(64, 20_000, 0.99), {**locks, "mpi": mpi}),
        "hot": ("sections_per_s", Traffic(500, 1, 0), {**locks, "mpi": mpi}),
        "stencil": ("step_p50_us", 8, stencils),
        "rtm": ("wall_s", 8, imagers),
    }


def run_case(case, arguments):
    figure, given, systems = cases(arguments.baseline)[case]
    chosen = {
        name: run for name, run in systems.items() if not arguments.systems or name in arguments.systems
    }
    figures, answers = collections.defaultdict(list), set()
    for _ in range(arguments.runs):
        for name, run in chosen.items():
            load = busy_cores()
            result = run(given, arguments.seconds)
            print(
                json.dumps({"case": case, "system": name, "figure": figure, "busy_cores": load, **result}),
                flush=True,
            )
            answers.add(result.get("answer"))
            if not result["ok"] or len(answers) > 1:
                sys.exit(f"{name} gave a wrong answer")
            figures[name].append(result[figure])
    for name, runs in figures.items():
        print(f"{case:8} {name:20} {figure} {statistics.median(runs):>10,}   {runs}", file=sys.stderr)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("cases", nargs="*", metavar="CASE", help=f"some of: {', '.join(cases(None))}")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=5)
    parser.add_argument("--systems", type=lambda names: names.split(","))
    parser.add_argument(
        "--baseline", metavar="DIR", help="another checkout to run too, after `make all build/rtm`"
    )
    arguments = parser.parse_args()
    for case in set(arguments.cases) - set(cases(None)):
        parser.error(f"there is no case {case}")
    for case in arguments.cases or cases(None):
        run_case(case, arguments)


if __name__ == "__main__":
    main()
