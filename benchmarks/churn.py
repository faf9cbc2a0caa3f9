#!/usr/bin/env python3
"""Times a job that names no mode on emulated machines, while a tenth of them are replaced again and again, or through one of each fault.

    benchmarks/churn.py target/release/lockclock churn --period 60 --periods 10
    benchmarks/churn.py target/release/lockclock faults

A stall is the longest time between two steps. Work is lost if steps are done again. The program checks all its data at the end.
"""

import argparse
import os
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable
from itertools import pairwise
from pathlib import Path

from many_machines import children, kill

SOURCE = Path(__file__).resolve().parent / "ticker.c"
PATIENCE_S = 120
RACKS = 5


class Job:
    def __init__(self, options: argparse.Namespace, folder: str) -> None:
        self.command, self.name, self.folder = options.lockclock.resolve(), f"churn{os.getpid()}", folder
        subprocess.run([self.command, "cc", "-O2", "-pthread", "-o", f"{folder}/ticker", SOURCE, "-lm"], check=True)
        run = f"run --name {self.name} --nodes {options.machines} --racks {RACKS} --link {options.link}"
        words = [self.command, *run.split(), "--", "./ticker", str(options.machines), str(options.megabytes)]
        pipe = subprocess.PIPE
        self.process = subprocess.Popen(words, cwd=folder, stdin=subprocess.DEVNULL, stdout=pipe, stderr=pipe, text=True)
        self.steps: list[tuple[float, int]] = []
        self.remarks: list[str] = []
        threading.Thread(target=self.listen, daemon=True).start()

    def listen(self) -> None:
        for line in self.process.stderr or []:
            if line.startswith("step "):
                self.steps.append((time.monotonic(), int(line[5:])))
            else:
                self.remarks.append(line.strip())

    def until(self, is_so: Callable[[], bool]) -> None:
        end = time.monotonic() + PATIENCE_S
        while not is_so():
            if self.process.poll() is not None or time.monotonic() > end:
                raise SystemExit(f"the job does not go on: {self.remarks}")
            time.sleep(0.02)

    def await_steps(self) -> None:
        count = len(self.steps)
        self.until(lambda: len(self.steps) > count + 2)

    def speed(self, since: int) -> float:
        """Steps a second that count, from the one with this index on."""
        (start, first), (_, last) = self.steps[since], self.steps[-1]
        return (last - first) / (time.monotonic() - start)

    def steer(self, verb: str, machines: list[int]) -> None:
        commands = [[self.command, verb, "--name", self.name, f"127.0.0.{it + 1}"] for it in machines]
        if any(it.wait() for it in [subprocess.Popen(command) for command in commands]):
            raise SystemExit(f"{verb} has failed: {self.remarks}")

    def finish(self) -> None:
        Path(self.folder, "stop").touch()
        output = self.process.stdout.read() if self.process.stdout else ""
        if (self.process.wait(), output) != (0, "right\n"):
            raise SystemExit(f"the job has failed: {output} {self.remarks}")
        print(f"right, after {sum('restart' in it for it in self.remarks)} restarts")


def churn(job: Job, options: argparse.Namespace, calm: float) -> None:
    since, count = len(job.steps) - 1, max(1, options.machines // 10)
    for period in range(options.periods):
        start = time.monotonic()
        machines = [(period * count + it) * 3 % options.machines for it in range(count)]
        job.steer("drain", machines)
        drained = time.monotonic()
        job.steer("add", machines)
        print(f"drain {drained - start:.1f} s, add {time.monotonic() - drained:.1f} s")
        time.sleep(max(0, start + options.period - time.monotonic()))
    share = job.speed(since) / calm
    print(f"{share:.0%} of the undisturbed speed; each replacement costs {(1 - share) * options.period:.1f} s")


def faults(job: Job, options: argparse.Namespace, calm: float) -> None:
    wardens, rack = children(job.process.pid), options.machines // RACKS

    blows: dict[str, Callable[[], None]] = {
        "drain": lambda: job.steer("drain", [options.machines - 1]),
        "add": lambda: job.steer("add", [options.machines - 1]),
        "SIGTERM to a machine": lambda: os.kill(wardens[rack], signal.SIGTERM),
        "a node is killed": lambda: kill(children(wardens[1])),
        "main's machine is killed": lambda: kill(wardens[:1]),
        "a rack is killed": lambda: kill(wardens[2 * rack : 3 * rack]),
    }
    for name, blow in blows.items():
        since, remarks = len(job.steps) - 1, len(job.remarks)
        blow()
        job.until(lambda remarks=remarks: any("restart" in it for it in job.remarks[remarks:]))  # type: ignore[misc]
        job.await_steps()
        pairs = list(pairwise(job.steps[since:]))
        stall = max(later[0] - earlier[0] for earlier, later in pairs)
        lost = sum(max(0, earlier[1] + 1 - later[1]) for earlier, later in pairs) / calm
        print(f"{name}: stall {stall:.1f} s, {lost:.1f} s of work lost")
        time.sleep(options.rest)


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("lockclock", type=Path)
    parser.add_argument("trial", choices=["churn", "faults"])
    parser.add_argument("--machines", type=int, default=20)
    parser.add_argument("--megabytes", type=int, default=128, help="on each machine, all rewritten in each step")
    parser.add_argument("--link", default="2ms,200M")
    parser.add_argument("--calm", type=float, default=10, help="seconds for which the undisturbed speed is measured")
    parser.add_argument("--period", type=float, default=60)
    parser.add_argument("--periods", type=int, default=10)
    parser.add_argument("--rest", type=float, default=2, help="seconds between two faults")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        job = Job(options, folder)
        try:
            job.until(lambda: len(job.steps) > 20)
            since = len(job.steps) - 1
            time.sleep(options.calm)
            calm = job.speed(since)
            print(f"undisturbed: {calm:.1f} steps a second")
            (churn if options.trial == "churn" else faults)(job, options, calm)
            job.finish()
        finally:
            job.process.terminate()
            job.process.wait()


if __name__ == "__main__":
    main()
