#!/usr/bin/env python3
"""Runs the cases of tests/known_bugs, which are expected to fail, or those of tests/privileged, which must pass.

A case is a folder AREA/RANK_NAME with a script `run`. That exits with 1 if its bug shows, 0 if it does not, 2 if it could not tell, and 77 if it
lacks a package that .ci/run does not install. A known bug must show, unless its README has a paragraph that begins with **Racy.**
"""
import argparse
import os
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

TESTS = Path(__file__).resolve().parent.parent
PATIENCE_S = 420
SHOWN_LINES = 20
RIGHT, SHOWS, UNCLEAR, SKIPPED = "right", "SHOWS", "UNCLEAR", "skipped"


def is_racy(case: Path) -> bool:
    return "\n**Racy.**" in (case / "README.md").read_text()


def names_of(case):
    return {case.parent.name, case.name, case.name[2:]}


def choose(folder, words, ranks):
    """The cases whose area or name is among `words`, worst first."""
    cases = sorted((run.parent for run in folder.glob("*/*/run")), key=lambda case: case.name)
    unknown = set(words).difference(*map(names_of, cases))
    if unknown:
        sys.exit(f"no such area or case: {', '.join(sorted(unknown))}")
    return [case for case in cases if (not words or names_of(case) & set(words)) and (not ranks or case.name[0] in ranks)]


def judge(case, arguments, expected):
    began = time.monotonic()
    environment = {**os.environ, "PYTHONDONTWRITEBYTECODE": "1", "LOCKCLOCK_ON_FAILURE": "stop"}
    with tempfile.TemporaryFile() as log:
        streams = dict(stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        script = subprocess.Popen([case / "run", *arguments], env=environment, start_new_session=True, **streams)
        try:
            verdict = {0: RIGHT, 1: SHOWS, 77: SKIPPED}.get(script.wait(PATIENCE_S), UNCLEAR)
        except subprocess.TimeoutExpired:
            os.killpg(script.pid, signal.SIGKILL)
            verdict = UNCLEAR
        log.seek(0)
        lines = log.read().decode(errors="replace").strip().splitlines() or [""]
    shown = [line[:300] for line in lines[-(1 if verdict == expected else SHOWN_LINES):]]
    report = f"{verdict:7} {case.parent.name}/{case.name} ({time.monotonic() - began:.0f} s): " + "\n    ".join(shown)
    print(report, flush=True)
    return verdict, report


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", choices=["known_bugs", "privileged"])
    parser.add_argument("lockclock", type=Path, help="the command, with liblockclock.so beside it")
    parser.add_argument("words", nargs="*", metavar="AREA_OR_CASE", help="run only these")
    parser.add_argument("--ranks", default="", help="run only these ranks, as in 1 or 12")
    parser.add_argument("--control", action="store_true", help="leave each trigger out")
    parser.add_argument("--jobs", type=int, default=max(1, os.cpu_count() // 4), help="cases at once")
    options = parser.parse_intermixed_args()
    if os.geteuid() != 0:
        sys.exit("these cases make namespaces, file systems and users' processes, so they need root")

    arguments = [options.lockclock.resolve(), *(["control"] if options.control else [])]
    cases = choose(TESTS / options.folder, options.words, options.ranks)
    expected = SHOWS if options.folder == "known_bugs" and not options.control else RIGHT
    if not cases:
        sys.exit("no case was chosen")
    with ThreadPoolExecutor(options.jobs) as pool:
        verdicts, reports = zip(*pool.map(lambda case: judge(case, arguments, expected), cases))
    right, shown, unclear, skipped = map(verdicts.count, (RIGHT, SHOWS, UNCLEAR, SKIPPED))
    if expected == SHOWS:
        print(f"of {len(cases)} known bugs {shown} showed, as expected; {right} did not, {unclear} could not tell, and {skipped} lacked a package")
        failed = [report for case, verdict, report in zip(cases, verdicts, reports) if verdict in (RIGHT, UNCLEAR) and not is_racy(case)]
    else:
        print(f"{options.folder}: {right} passed, {len(cases) - right} failed")
        failed = [report for verdict, report in zip(verdicts, reports) if verdict != RIGHT]
    # Again at the end, which may be all that is kept of a long log.
    for report in failed:
        print(f"FAILED, since it should be {expected!r}: {report}")
    return int(bool(failed))


sys.exit(main())
