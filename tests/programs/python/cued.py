"""Runs script.py, but waits for the file `saved` after its second line of output, and for `killed` at its end."""
import os
import runpy
import time

lines = []


def await_file(name):
    while not os.path.exists(name):
        time.sleep(0.02)


def say(*words, **options):
    print(*words, **options)
    lines.append(words)
    if len(lines) == 2:
        await_file("saved")


runpy.run_path("script.py", {"print": say}, "__main__")
await_file("killed")
