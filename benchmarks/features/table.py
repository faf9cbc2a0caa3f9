#!/usr/bin/env python3
"""Times each feature through each interface, natively and on four emulated machines with one worker each.

A figure is the microseconds in which every worker uses the feature once. `start` is a whole job that does nothing.

    cargo build --release --workspace --example features --bins --lib
    benchmarks/features/table.py target/release [PATTERN [OPTIONS OF RUN]]
"""

import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

SOURCES = Path(__file__).resolve().parent
PATIENCE_S = 20


def build(built: Path) -> dict[str, list[str]]:
    """Each interface's command."""
    for compiler, source, program, flags in [
        ("cc", "posix.c", "threads", ["-pthread"]),
        ("cc", "posix.c", "ranks", ["-DRANKS", "-llockclock"]),
        ("cc", "openmp.c", "openmp", ["-fopenmp"]),
        ("fc", "fortran.f90", "fortran", ["-fopenmp"]),
    ]:
        subprocess.run([built / "lockclock", compiler, "-O2", "-g", SOURCES / source, "-o", program, *flags], check=True)
    python = [sys.executable, str(SOURCES / "python.py")]
    return {
        "C threads": ["./threads"],
        "C OpenMP": ["./openmp"],
        "Fortran OpenMP": ["./fortran"],
        "Python": python,
        "C ranks": ["./ranks"],
        "Python ranks": ["env", f"FEATURES_LIBRARY={built}/liblockclock.so", *python],
        "Rust ranks": [str(built / "examples/features")],
    }


def microseconds(command: list[str]) -> str:
    start = time.monotonic()
    run = subprocess.run(["timeout", str(PATIENCE_S), *command], capture_output=True, check=False)
    took, figure = (time.monotonic() - start) * 1e6, re.search(rb"^(\S+) us$", run.stderr, re.MULTILINE)
    for output in Path().glob("output*"):
        output.unlink()
    if run.returncode:
        return f"status {run.returncode}"
    return f"{float(f'{float(figure[1]) if figure else took:.2g}'):,.10g}"


def main() -> None:
    built, pattern, options = Path(sys.argv[1]).resolve(), "".join(sys.argv[2:3]), sys.argv[3:]
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        Path("input").write_bytes(os.urandom(8 << 20))
        print("| Interface | Feature | Native | lockclock |\n|---|---|---|---|")
        for interface, program in build(built).items():
            ranks = ["--ranks", "4"] if interface.endswith("ranks") else []
            job = [str(built / "lockclock"), "run", "--nodes", "4", *ranks, *options, "--", *program]
            listed = subprocess.check_output(job if ranks else program, text=True).split()
            for feature in dict.fromkeys(["start", *listed]):
                if re.search(pattern, f"{interface} {feature}"):
                    native = "" if ranks else microseconds([*program, feature])
                    print(f"| {interface} | {feature} | {native} | {microseconds([*job, feature])} |", flush=True)


main()
