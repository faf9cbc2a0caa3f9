#!/usr/bin/env python3
"""Checks lockclock against its documents, from outside. Build it first with `cargo build --release`."""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path

sys.dont_write_bytecode = True

import choke
import command
import faults
import onset
import relapse
import restart
import scenes
import selftest
import wire
import witnesses
from machines import BUILT, Violation, ip
from scenarios import FULL, SHORT

HERE = Path(__file__).resolve().parent
WRAP_RANKS = "-Wl,--wrap=lockclock_barrier,--wrap=lockclock_region"
WRAP_UNLOCK = "-Wl,--wrap=pthread_mutex_unlock,--wrap=lockclock_region"
ISOLATE = ["unshare", "--user", "--map-root-user", "--net"]
NOT_IN_SHORT = ("atlas", "chains", "drawers", "folios", "gates", "mosaics_openmp", "regions", "scribes", "stills")


def compile_clients(build, is_wanted):
    ranks = ["-llockclock"]
    clients = {
        "ledger": ["ledger.c", *ranks],
        "ledger_threads": ["ledger.c", "-DTHREADS"],
        "ledger_no_locks": ["ledger.c", "no_locks.c", "-DTHREADS"],
        "peak": ["peak.c", *ranks, "-lm"],
        "peak_threads": ["peak.c", "-DTHREADS", "-lm"],
        "halos": ["halos.c", *ranks],
        "halos_threads": ["halos.c", "-DTHREADS"],
        "parcels_threads": ["parcels.c", "-DTHREADS"],
        "flood": ["flood.c", *ranks],
        "stills": ["stills.c", *ranks],
        "atlas": ["atlas.c", *ranks],
        "atlas_no_locks": ["atlas.c", "no_locks.c", *ranks],
        "atlas_no_memory": ["atlas.c", "no_memory.c", *ranks, WRAP_UNLOCK],
        "turns": ["turns.c", *ranks],
        "turns_threads": ["turns.c", "-DTHREADS"],
        "turns_no_trylock": ["turns.c", "no_trylock.c", "-DTHREADS", "-Wl,--wrap=pthread_mutex_trylock"],
        "flood_no_publication": ["flood.c", "no_publication.c", *ranks, WRAP_RANKS],
        "peak_no_locks": ["peak.c", "no_locks.c", "-DTHREADS", "-lm"],
        "halos_no_barriers": ["halos.c", "no_barriers.c", "-DTHREADS"],
        "parcels_no_heap": ["parcels.c", "no_heap.c", "-DTHREADS", "-Wl,--wrap=malloc,--wrap=free"],
        "relay": ["relay.c", *ranks],
        "relay_threads": ["relay.c", "-DTHREADS"],
        "relay_boastful": ["relay.c", "-DTHREADS", "-DBOASTFUL=1"],
        "rumours": ["rumours.c", *ranks],
        "rumours_threads": ["rumours.c", "-DTHREADS"],
        "chains": ["chains.c", *ranks],
        "chains_threads": ["chains.c", "-DTHREADS"],
        "regions_threads": ["regions.c", "-DTHREADS", "-fopenmp"],
        "regions_boastful": ["regions.c", "-DTHREADS", "-fopenmp", "-DBOASTFUL=1"],
        "regions_no_criticals": ["regions.c", "no_criticals.c", "-DTHREADS", "-fopenmp"],
        "sweeps": ["sweeps.c", *ranks],
        "sweeps_threads": ["sweeps.c", "-DTHREADS"],
        "sweeps_no_locks": ["sweeps.c", "no_locks.c", "-DTHREADS"],
        "chores_threads": ["chores.c", "-DTHREADS"],
        "chores_no_atomics": ["chores.c", "-DTHREADS", "-include", "no_atomics.h"],
        "folios_threads": ["folios.c", "-DTHREADS"],
        "folios_boastful": ["folios.c", "-DTHREADS", "-DBOASTFUL=1"],
        "gates_threads": ["gates.c", "-DTHREADS"],
        "gates_boastful": ["gates.c", "-DTHREADS", "-DBOASTFUL=1"],
        "quilts": ["quilts.c", *ranks],
        "quilts_threads": ["quilts.c", "-DTHREADS"],
        "quilts_boastful": ["quilts.c", "-DTHREADS", "-DBOASTFUL=1"],
        "batons_threads": ["batons.c", "-DTHREADS"],
        "scribes_threads": ["scribes.c", "-DTHREADS"],
        "scribes_boastful": ["scribes.c", "-DTHREADS", "-DBOASTFUL=1"],
        "stacks_threads": ["stacks.c", "-DTHREADS"],
        "stacks_openmp_threads": ["stacks.c", "-DTHREADS", "-fopenmp"],
        "stacks_boastful": ["stacks.c", "-DTHREADS", "-DBOASTFUL=1"],
        "ripples_threads": ["ripples.c", "-DTHREADS", "-fopenmp"],
        "ripples_boastful": ["ripples.c", "-DTHREADS", "-fopenmp", "-DBOASTFUL=1"],
        "gathers_threads": ["gathers.c", "-DTHREADS", "-fopenmp"],
        "gathers_boastful": ["gathers.c", "-DTHREADS", "-fopenmp", "-DBOASTFUL=1"],
        "couriers_threads": ["couriers.c", "-DTHREADS"],
        "couriers_boastful": ["couriers.c", "-DTHREADS", "-DBOASTFUL=1"],
        "slates_threads": ["slates.c", "-DTHREADS"],
        "slates_boastful": ["slates.c", "-DTHREADS", "-DBOASTFUL=1"],
        "mosaics_threads": ["mosaics.c", "-DTHREADS"],
        "mosaics_openmp_threads": ["mosaics.c", "-DTHREADS", "-fopenmp"],
        "mosaics_boastful": ["mosaics.c", "-DTHREADS", "-DBOASTFUL=1"],
        "rereads_threads": ["rereads.c", "-DTHREADS"],
        "rereads_boastful": ["rereads.c", "-DTHREADS", "-DBOASTFUL=1"],
        "drawers_threads": ["drawers.c", "-DTHREADS"],
        "drawers_boastful": ["drawers.c", "-DTHREADS", "-DBOASTFUL=1"],
        "crew_threads": ["crew.c", "-DTHREADS", "-fopenmp"],
        "crew_no_barriers": ["crew.c", "no_barriers.c", "-DTHREADS", "-fopenmp"],
        "scenes_ranks": ["scenes.c", *ranks],
        "scenes_threads": ["scenes.c", "-DTHREADS"],
        "scenes_no_teams": ["scenes.c", *ranks, "-include", "no_teams.h"],
        "echo": ["echo.c"],
    }
    compiler = [BUILT / "lockclock", "cc", "-fno-atomic-volatile", "-O2", "-Wall", "-Wextra", "-pthread", "-o"]
    commands = ([*compiler, build / name, *clients[name]] for name in filter(is_wanted, clients))
    with ThreadPoolExecutor() as pool:
        list(pool.map(partial(subprocess.run, cwd=HERE, check=True), commands))


def isolate():
    """Starts this program again in a network of its own, and returns whether it is in one."""
    if os.environ.get("CHECK_ISOLATED"):
        ip(["link set lo up"])
        return True
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    probe = " ".join([*ISOLATE, "ip link add name a type veth peer name b"])
    if subprocess.run(probe, shell=True, capture_output=True, check=False).returncode == 0:
        os.execvpe(ISOLATE[0], [*ISOLATE, sys.executable, *sys.argv], {**os.environ, "CHECK_ISOLATED": "1"})
    print("no network namespaces here: machines will not be cut off")
    return False


def attempt(scratch, name, check):
    """Returns the check's figures, or None if it failed. Only a failure leaves its folder."""
    folder, began = scratch / name, time.monotonic()
    folder.mkdir()
    try:
        figures = check(folder) or Counter()
    except Violation as violation:
        print(f"FAILED {name} (see {folder}): {violation}", flush=True)
        return None
    shutil.rmtree(folder)
    print(f"ok {name} {time.monotonic() - began:.0f} s {dict(figures) or str()}\n", end="", flush=True)
    return figures


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--full", action="store_true", help="every fault, in every kind of job")
    parser.add_argument(
        "--at-once", type=int, default=max(4, len(os.sched_getaffinity(0)) // 4), help="checks to run side by side"
    )
    parser.add_argument("--explore", type=int, default=0, metavar="N", help="add N to every job's seed")
    parser.add_argument("only", nargs="*", help="run the checks whose names start so")
    arguments = parser.parse_args()
    isolated = isolate()
    scratch = Path(tempfile.mkdtemp(prefix="lockclock-independent-"))
    build = scratch / "build"
    build.mkdir()
    compile_clients(build, lambda name: arguments.full or not name.startswith(NOT_IN_SHORT))
    scenarios = [replace(each, seed=each.seed + arguments.explore) for each in (FULL if arguments.full else SHORT)]
    checks = {each.name: partial(faults.run, each, build=build, isolated=isolated) for each in scenarios}
    for module in restart, relapse, witnesses, onset, choke:
        checks.update(module.checks(build, arguments.full, isolated, arguments.explore))
    for module in selftest, command, wire, scenes:
        checks.update(module.checks(build, arguments.full))
    names = [name for name in checks if name.startswith(tuple(arguments.only) or "")]
    with ThreadPoolExecutor(arguments.at_once) as pool:
        results = list(pool.map(lambda name: attempt(scratch, name, checks[name]), names))
    print("in all:", dict(sum(filter(None, results), Counter())))
    print(f"{len(results)} checks, {results.count(None)} failed")
    if None in results or not results:
        sys.exit(1)
    shutil.rmtree(scratch)


if __name__ == "__main__":
    main()
