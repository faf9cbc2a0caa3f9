#!/usr/bin/env python3
"""Runs a job under `restart` on many emulated machines, kills a rack after a checkpoint, and checks the digest.

    unshare --map-root-user --net benchmarks/many_machines.py target/release/lockclock 64

It counts each warden's threads and descriptors, and the packets of the loopback interface, so it needs a network of its own.
"""

import argparse
import contextlib
import os
import signal
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

SOURCE = Path(__file__).resolve().parent.parent / "tests/programs/relay_race.c"
RACKS = 16


def packets() -> int:
    line = next(line for line in Path("/proc/net/dev").read_text().splitlines() if "lo:" in line)
    return int(line.split(":")[1].split()[1])


def children(pid: int) -> list[int]:
    found: list[int] = []
    for path in Path(f"/proc/{pid}/task").glob("*/children"):
        # A thread may end meanwhile.
        with contextlib.suppress(OSError):
            found += map(int, path.read_text().split())
    return found


def family(pid: int) -> list[int]:
    return [pid, *(member for child in children(pid) for member in family(child))]


def kill(processes: list[int]) -> None:
    for pid in [member for it in processes for member in family(it)]:
        # A child may have ended with its parent.
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)


def count(pid: int, what: str) -> int:
    return len(list(Path(f"/proc/{pid}/{what}").glob("*")))


def describe(head: int) -> str:
    wardens = children(head)
    threads, descriptors = ([count(pid, what) for pid in wardens] for what in ("task", "fd"))
    return (
        f"a warden has {statistics.median(threads):.0f} threads (at most {max(threads)}) and "
        f"{statistics.median(descriptors):.0f} descriptors (at most {max(descriptors)}); "
        f"{sum(count(pid, 'task') for pid in family(head))} threads in all"
    )


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lockclock", type=Path)
    parser.add_argument("machines", type=int)
    parser.add_argument("--threads", type=int, help="the program's; by default one for each machine")
    parser.add_argument("--steps", type=int, default=40)
    parser.add_argument("--failure-timeout", default="5s")
    options = parser.parse_args()
    command, name = options.lockclock.resolve(), f"many{os.getpid()}"
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with tempfile.TemporaryDirectory() as folder:
        program, arguments = f"{folder}/relay_race", [str(options.threads or options.machines), str(options.steps)]
        subprocess.run([command, "cc", "-O2", "-pthread", "-o", program, SOURCE], check=True)
        native = subprocess.run([program, *arguments, "0"], check=True, capture_output=True, text=True).stdout
        run = f"run --name {name} --nodes {options.machines} --racks {RACKS} --on-failure restart --checkpoint-every 5s"
        words = [*run.split(), "--failure-timeout", options.failure_timeout, "--", program, *arguments, "500"]
        start, before = time.monotonic(), packets()
        # `status` would ask every emulated machine, and each of those all the others. So it follows the log.
        job = subprocess.Popen(
            [command, *words],
            env={**os.environ, "LOCKCLOCK_LOG": "info"},
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )

        def tell(what: str) -> None:
            print(f"{time.monotonic() - start:5.1f} s, {packets() - before:8} packets: {what}", flush=True)

        def await_line(words: str) -> None:
            for line in job.stderr or []:
                if words in line:
                    return tell(f"{words}; {describe(job.pid)}")
                if line.startswith("lockclock:"):
                    tell(line.strip())
            raise SystemExit(f"the job has ended with {job.wait()}, and has not said '{words}'")

        try:
            await_line("the workers run")
            await_line("took a checkpoint")
            kill(children(job.pid)[: options.machines // RACKS])
            tell("the first rack is killed")
            await_line("the workers run")
            await_line("took a checkpoint")
            output = job.communicate()[0]
        finally:
            job.terminate()
            job.wait()
        tell(f"status {job.returncode}, {output.strip()}")
        if (job.returncode, output) != (0, native):
            raise SystemExit(f"natively it is {native}")


if __name__ == "__main__":
    main()
