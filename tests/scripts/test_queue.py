#!/usr/bin/env python3
"""Runs the tests in one queue of nextest's: the longest first, each admitted by the cores that tests/costs.tsv says it needs.

    test_queue.py short|long|soak [ARGUMENTS OF `cargo nextest run`]
    test_queue.py learn

The long tier has the known bugs, the older kernels, and those repeats of a suite (`plain_*`) that are known to inject no fault.
Everything else is in the short one. `learn` takes what the runs since its last call have measured into tests/costs.tsv.
"""
import itertools
import json
import math
import os
import random
import re
import subprocess
import sys
import tempfile
from collections import defaultdict
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import NamedTuple

TOP = Path(__file__).resolve().parents[2]
TABLE = TOP / "tests/costs.tsv"
MEASURED = TOP / "target/costs"
# A slot is a quarter of a core. The rest of the machine is left for bursts, and a soak takes more than there is.
SLOTS_PER_CORE = 4
FILL = {"short": 0.8, "long": 0.8, "soak": 2.0}
MOST_SLOTS = 8 * SLOTS_PER_CORE
UNKNOWN_SLOTS = 6
# A long job under faults waits for many processes in turn, so it needs free cores beyond those that it keeps busy.
STORM_CORE_SECONDS = 60
STORM_SLOTS = 4 * SLOTS_PER_CORE
REPEAT = re.compile(r"lockclock-tests::plain_")
# These compare the times of a job's parts, so they get the most slots.
TIMED = "binary(=command) & test(/^profile::/)"
ALWAYS_LONG = "binary(=scripts) & test(/^(known_bugs|kernels)::/)"


class Test(NamedTuple):
    binary: str
    name: str


class Cost(NamedTuple):
    seconds: float
    core_seconds: float
    has_fault: bool

    def slots(self) -> int:
        least = STORM_SLOTS if self.has_fault and self.core_seconds >= STORM_CORE_SECONDS else 1
        return min(MOST_SLOTS, max(least, math.ceil(SLOTS_PER_CORE * self.core_seconds / max(self.seconds, 0.1))))

    def priority(self) -> int:
        """Unknown tests have 0, and so go with those of about ten seconds."""
        return round(5 * math.log2((1 + self.seconds) / 10))


def rows(file: Path) -> Iterable[tuple[Test, Cost]]:
    for line in file.read_text().splitlines():
        binary, name, seconds, core_seconds, fault = line.split("\t")
        yield Test(binary, name), Cost(float(seconds), float(core_seconds), fault == "fault")


def filter_of(tests: Iterable[Test]) -> str:
    parts = []
    for binary, group in itertools.groupby(sorted(tests), key=lambda test: test.binary):
        parts.append(f"(binary_id(={binary}) & test(/^({'|'.join(re.escape(test.name) for test in group)})$/))")
    return " | ".join(parts) or "none()"


def overrides(costs: dict[Test, Cost], key: str, value_of: Callable[[Cost], int]) -> Iterable[str]:
    groups = defaultdict(list)
    for test, cost in costs.items():
        groups[value_of(cost)].append(test)
    for value, tests in groups.items():
        yield f"[[profile.default.overrides]]\nfilter = {json.dumps(filter_of(tests))}\n{key} = {value}\n"


def configuration(tier: str) -> str:
    costs = dict(rows(TABLE))
    repeats = filter_of(test for test, cost in costs.items() if REPEAT.match(test.binary) and not cost.has_fault)
    long = f"({ALWAYS_LONG}) | {repeats}"
    head = f"""
[profile.default]
default-filter = {json.dumps(long if tier == "long" else f"not ({long})")}
test-threads = {math.ceil(FILL[tier] * SLOTS_PER_CORE * len(os.sched_getaffinity(0)))}
threads-required = {UNKNOWN_SLOTS}
retries = 0
fail-fast = false
status-level = "fail"
final-status-level = "fail"
slow-timeout = {{ period = "300s", terminate-after = {12 if tier == "long" else 4} }}

[[profile.default.overrides]]
filter = "{TIMED}"
threads-required = {MOST_SLOTS}
"""
    # A soak keeps no order, so that its tests meet other neighbours than in the short tier.
    priority: Callable[[Cost], int] = (lambda _: random.randrange(20)) if tier == "soak" else Cost.priority
    return "\n".join([head, *overrides(costs, "threads-required", Cost.slots), *overrides(costs, "priority", priority)])


def run(tier: str, arguments: list[str], seed: str) -> int:
    MEASURED.mkdir(parents=True, exist_ok=True)
    # A soak's costs are those of overload, so they are not learnt.
    with (
        tempfile.NamedTemporaryFile(dir=MEASURED, suffix=".tsv", delete=tier == "soak") as measured,
        tempfile.NamedTemporaryFile("w", suffix=".toml") as config,
    ):
        config.write(configuration(tier))
        config.flush()
        print(f"TEST_SEED={seed}", flush=True)
        environment = {
            **os.environ,
            "CARGO_TARGET_X86_64_UNKNOWN_LINUX_GNU_RUNNER": str(TOP / "tests/scripts/measure.py"),
            "PROPTEST_RNG_SEED": seed,
            "TEST_COSTS": measured.name,
            "TEST_SEED": seed,
        }
        status = subprocess.call(["cargo", "nextest", "run", "--config-file", config.name, *arguments], env=environment)
        costs = [cost for _, cost in rows(Path(measured.name))]
    print(f"{len(costs)} tests passed, using {sum(cost.core_seconds for cost in costs):.0f} core-seconds", flush=True)
    return status


def soak(arguments: list[str]) -> int:
    failed_seeds: list[str] = []
    try:
        for round_ in itertools.count(1):
            seed = str(random.getrandbits(32))
            if run("soak", arguments, seed) != 0:
                failed_seeds.append(seed)
            print(f"after {round_} rounds, the seeds of those that failed are {failed_seeds}", flush=True)
    except KeyboardInterrupt:
        print(f"the soak was interrupted; the seeds of the rounds that failed are {failed_seeds}")
    return int(bool(failed_seeds))


def learn() -> int:
    """Each test's fastest run counts, since load only slows it. One that is not measured again keeps its row."""
    runs = defaultdict(list)
    for file in MEASURED.glob("*.tsv"):
        for test, cost in rows(file):
            runs[test].append(cost)
        file.unlink()
    costs = dict(rows(TABLE))
    for test, seen in runs.items():
        has_fault = any(cost.has_fault for cost in seen) or (test in costs and costs[test].has_fault)
        costs[test] = min(seen)._replace(has_fault=has_fault)
    lines = (f"{binary}\t{name}\t{cost.seconds}\t{cost.core_seconds}\t{'fault' if cost.has_fault else '-'}\n" for (binary, name), cost in sorted(costs.items()))
    TABLE.write_text("".join(lines))
    return 0


def main() -> int:
    action, *arguments = sys.argv[1:] or [""]
    if action == "learn":
        return learn()
    if action not in FILL:
        sys.exit(__doc__)
    return soak(arguments) if action == "soak" else run(action, arguments, os.environ.get("TEST_SEED", "0"))


sys.exit(main())
