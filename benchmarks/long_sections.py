#!/usr/bin/env python3
"""Takes each dimension of a section to ten times its size, and prints how the job's processor time and its largest process grow.

    benchmarks/long_sections.py target/release/lockclock [STORY...]

The program is the tests' `long_sections.c`. Each answer must be the native one.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
SOURCE = ROOT / "tests/programs/threads/long_sections.c"
SIZES = {
    "adds": 32,
    "is-interrupted": 4,
    "scatters": 4000,
    "refills": 20000,
    "frees": 3000,
    "locks": 2000,
    "updates": 1000,
    "unwinds": 1000,
    "counts": 1000,
    "logs": 1000,
    "ticks": 500,
}
# A rank's heap is its own.
ON_THE_HEAP = ("refills", "frees")


def run(command: list[str], folder: str) -> tuple[bytes, float, int]:
    """Gives what it has printed, its seconds of processor time, and the most megabytes that one of its processes has had."""
    with subprocess.Popen(command, cwd=folder, stdout=subprocess.PIPE) as job:
        assert job.stdout
        output = job.stdout.read()
        _, status, usage = os.wait4(job.pid, 0)
    if status:
        sys.exit(f"{' '.join(command)} has failed")
    return output, usage.ru_utime + usage.ru_stime, usage.ru_maxrss >> 10


def measure(lockclock: Path, mode: str, story: str, size: int, built: str) -> tuple[float, int]:
    options = {
        "default": ["--", f"{built}/threads"],
        "continue": ["--on-failure", "continue", "--failure-timeout", "1h", "--", f"{built}/threads"],
        "data": ["--ranks", "2", "--data", "data", "--failure-timeout", "1h", "--", f"{built}/ranks"],
    }[mode]
    with tempfile.TemporaryDirectory() as folder:
        expected, _, _ = run([f"{built}/threads", story, str(size)], folder)
        output, seconds, megabytes = run([str(lockclock), "run", "--nodes", "3", *options, story, str(size)], folder)
    if output != expected:
        sys.exit(f"{story} {size}, {mode}: {output!r}, and not {expected!r}")
    return seconds, megabytes


def main() -> None:
    lockclock = Path(sys.argv[1]).resolve()
    with tempfile.TemporaryDirectory() as built:
        compile_it = [str(lockclock), "cc", "-O2", "-pthread", f"-I{ROOT}/include", str(SOURCE), "-o"]
        library = [f"-L{lockclock.parent}", f"-Wl,-rpath,{lockclock.parent}", "-llockclock"]
        subprocess.run([*compile_it, f"{built}/threads"], check=True)
        subprocess.run([*compile_it, f"{built}/ranks", "-DRANKS", *library], check=True)
        for story in sys.argv[2:] or SIZES:
            for mode in ["default", "continue"] + ["data"] * (story not in ON_THE_HEAP):
                size = SIZES[story]
                (short, small), (long, large) = (measure(lockclock, mode, story, it, built) for it in (size, 10 * size))
                print(
                    f"{story:15} {size:6} {mode:9} {short:6.2f} to {long:6.2f} s ({long / short:4.1f} times),"
                    f" {small:5} to {large:5} MB ({large / small:4.1f} times)",
                    flush=True,
                )


if __name__ == "__main__":
    main()
