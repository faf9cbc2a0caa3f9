#!/usr/bin/env python3
"""Runs Ruff on Python and ShellCheck on shell scripts, and mypy on the Python outside tests/.

The scripts in unlinted.txt are left out. A case is named there from its area on, since it moves when its bug is fixed.
"""
import subprocess
import sys
from pathlib import Path

TOP = Path(__file__).resolve().parents[2]
FOLDERS = [".ci", "benchmarks", "crates", "examples", "fuzz", "tests"]
UNLINTED = tuple("/" + name for name in (TOP / "tests/scripts/unlinted.txt").read_text().split())


def is_written_in(path: Path, suffix: str, interpreter: bytes) -> bool:
    with path.open("rb") as file:
        first_line = file.readline(80)
    return path.suffix == suffix or (first_line.startswith(b"#!") and interpreter in first_line)


def main() -> int:
    paths = [path for folder in FOLDERS for path in sorted((TOP / folder).rglob("*"))]
    files = [path for path in paths if path.is_file() and not path.is_symlink() and not str(path).endswith(UNLINTED)]
    python = [path for path in files if is_written_in(path, ".py", b"python")]
    checks = [
        (["ruff", "check", "--no-cache"], python),
        (["mypy", "--strict", "--cache-dir=/dev/null"], [path for path in python if TOP / "tests" not in path.parents]),
        # A case sets variables for a library that it finds at run time.
        (["shellcheck", "--severity=warning", "--exclude=SC2034"], [path for path in files if is_written_in(path, ".sh", b"sh")]),
    ]
    return max(subprocess.call([*command, *map(str, scripts)]) for command, scripts in checks if scripts)


sys.exit(main())
