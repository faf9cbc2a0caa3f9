#!/usr/bin/env python3
"""Measures a job under `restart` while its machines are replaced, starved or killed.

    benchmarks/elastic.py [--lockclock PATH] [--machines N] [--minutes N] [replace] [starve] [notice] [kill] [kill-data]

The program is `tests/programs/lockstep.c`, which checks its answer. Each scenario first measures the undisturbed steps a second.
It prints the speed as a share of that, the longest stall, and the work that was done twice.
"""

import argparse
import json
import os
import pathlib
import signal
import subprocess
import sys
import tempfile
import threading
import time
from typing import Any

ROOT = pathlib.Path(__file__).resolve().parent.parent
NAME = f"elastic{os.getpid()}"
WARMUP_S, BASELINE_S = 3, 12
THREADS_PER_MACHINE = 2
HOGS_PER_THREAD = 8


class Job:
    def __init__(
        self, options: argparse.Namespace, folder: str, extra: list[str]
    ) -> None:
        self.lockclock = str(options.lockclock.resolve())
        source = str(ROOT / "tests/programs/lockstep.c")
        subprocess.run(
            [self.lockclock, "cc", "-O2", "-pthread", source, "-o", "lockstep"],
            cwd=folder,
            check=True,
        )
        flags = f"--name {NAME} --nodes {options.machines} --workers-per-node {THREADS_PER_MACHINE}"
        program = f"./lockstep {options.machines * THREADS_PER_MACHINE} 3000000 {options.megabytes}"
        command = [
            self.lockclock,
            "run",
            "--on-failure=restart",
            *flags.split(),
            *extra,
            "--",
            *program.split(),
        ]
        pipe = subprocess.PIPE
        self.process = subprocess.Popen(
            command, cwd=folder, stdin=pipe, stdout=pipe, stderr=pipe, text=True
        )
        self.steps: list[tuple[float, int]] = [(time.monotonic(), 0)]
        threading.Thread(target=self.follow, daemon=True).start()

    def follow(self) -> None:
        for line in self.process.stderr or []:
            if line.startswith("step "):
                self.steps.append((time.monotonic(), int(line.split()[1])))
            else:
                print(
                    f"  {time.monotonic() - self.steps[0][0]:.1f} s: {line}",
                    end="",
                    file=sys.stderr,
                )

    def ask(self, *words: str) -> bytes:
        return subprocess.check_output([self.lockclock, *words, "--name", NAME])

    def nodes(self) -> Any:
        return json.loads(self.ask("status", "--json"))["nodes"]

    def signal_machines(self, places: list[int], number: int) -> None:
        stats = [
            pathlib.Path(f"/proc/{self.nodes()[place]['pid']}/stat").read_text()
            for place in places
        ]
        for stat in stats:
            os.kill(int(stat.rsplit(")", 1)[1].split()[1]), number)

    def rate_since(self, mark: int) -> float:
        (then, first), (now, last) = self.steps[mark], self.steps[-1]
        return (last - first) / max(now - then, 1e-9)

    def rate_over(self, seconds: float) -> float:
        mark = len(self.steps) - 1
        time.sleep(seconds)
        return self.rate_since(mark)


def replace(job: Job, options: argparse.Namespace) -> None:
    """A tenth of the machines each minute, the oldest first. Each is drained once its successor is in."""
    began, gap = time.monotonic(), 600 / options.machines
    for number in range(round(options.minutes * 60 / gap)):
        oldest = min(
            (node["host"] for node in job.nodes()),
            key=lambda host: [int(it) for it in host.split(".")],
        )
        job.ask("add", f"127.1.{number // 250}.{number % 250 + 1}")
        job.ask("drain", oldest)
        time.sleep(max(0, began + (number + 1) * gap - time.monotonic()))


def starve(job: Job, usual: float) -> None:
    core, workers = {max(os.sched_getaffinity(0))}, job.nodes()[2]["workers"]
    hogs = [
        subprocess.Popen(["sh", "-c", "while :; do :; done"])
        for _ in range(HOGS_PER_THREAD * len(workers))
    ]
    try:
        threads = [
            int(task)
            for worker in workers
            for task in os.listdir(f"/proc/{worker}/task")
        ]
        for pid in [hog.pid for hog in hogs] + threads:
            os.sched_setaffinity(pid, core)
        print(
            "speed in each 10 s:",
            *(f"{job.rate_over(10) / usual:.0%}" for _ in range(4)),
        )
    finally:
        for hog in hogs:
            hog.kill()
            hog.wait()


def disturb(scenario: str, job: Job, options: argparse.Namespace, usual: float) -> None:
    if scenario == "replace":
        replace(job, options)
    elif scenario == "starve":
        starve(job, usual)
    elif scenario == "notice":
        job.signal_machines([2], signal.SIGTERM)
        time.sleep(8)
    else:
        job.signal_machines([0, options.machines // 2], signal.SIGKILL)
        time.sleep(10)


def measure(scenario: str, options: argparse.Namespace, folder: str) -> None:
    job = Job(options, folder, ["--data", "data"] if scenario == "kill-data" else [])
    try:
        time.sleep(WARMUP_S)
        usual = job.rate_over(BASELINE_S)
        mark = len(job.steps) - 1
        disturb(scenario, job, options, usual)
        speed, pairs = (
            job.rate_since(mark) / usual,
            list(zip(job.steps[mark:], job.steps[mark + 1 :])),
        )
    finally:
        pathlib.Path(folder, "go").touch()
        status = job.process.wait()
    stall = max(after[0] - before[0] for before, after in pairs)
    lost = sum(max(0, before[1] - after[1]) for before, after in pairs) / usual
    print(
        f"{scenario}: {speed:.0%} of {usual:.0f} steps/s, stall {stall:.2f} s, {lost:.1f} s lost, status {status}"
    )
    if status != 0:
        sys.exit(1)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument(
        "--lockclock", type=pathlib.Path, default=ROOT / "target/release/lockclock"
    )
    parser.add_argument("--machines", type=int, default=10)
    parser.add_argument("--megabytes", type=int, default=100, help="for each thread")
    parser.add_argument("--minutes", type=float, default=15)
    parser.add_argument(
        "scenarios",
        nargs="+",
        choices=["replace", "starve", "notice", "kill", "kill-data"],
    )
    options = parser.parse_args()
    for scenario in options.scenarios:
        with tempfile.TemporaryDirectory() as folder:
            measure(scenario, options, folder)


if __name__ == "__main__":
    main()
