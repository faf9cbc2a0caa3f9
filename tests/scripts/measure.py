#!/usr/bin/env -S python3 -IS
"""Runs one test for nextest. If it passes, appends a row to $TEST_COSTS: its name, seconds, core-seconds, and whether it injected a fault."""
import ctypes
import os
import sys
import time

PR_SET_CHILD_SUBREAPER = 36


def main() -> int:
    if "NEXTEST_TEST_NAME" not in os.environ:
        os.execv(sys.argv[1], sys.argv[1:])
    # The workers of a node that has been killed count too.
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1)
    costs, began, used = os.environ["TEST_COSTS"], time.monotonic(), 0.0
    note = f"{costs}.{os.getpid()}"
    restored = range(1, 32)
    test = os.posix_spawn(sys.argv[1], sys.argv[1:], {**os.environ, "TEST_FAULT_NOTE": note}, setsigdef=restored)
    ended = status = 0
    while ended != test:
        ended, status, usage = os.wait4(-1, 0)
        used += usage.ru_utime + usage.ru_stime
    has_fault = os.path.exists(note)
    if has_fault:
        os.remove(note)
    if status != 0:
        print(f"the test ended with {os.waitstatus_to_exitcode(status)}", file=sys.stderr)
        return 1
    name = f"{os.environ['NEXTEST_BINARY_ID']}\t{os.environ['NEXTEST_TEST_NAME']}"
    with open(costs, "a") as rows:
        rows.write(f"{name}\t{time.monotonic() - began:.1f}\t{used:.1f}\t{'fault' if has_fault else '-'}\n")
    return 0


sys.exit(main())
