"""Where a program waits until its test has made the job go back."""
import os
import sys
import time


def gate():
    print("at one", file=sys.stderr, flush=True)
    while not os.path.exists("one"):
        time.sleep(0.02)
