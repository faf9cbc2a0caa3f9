"""Holds a lock of multiprocessing's, as tqdm has one, until there is a file called `one`."""
import multiprocessing
import os
import sys
import time

lock = multiprocessing.Lock()
with lock:
    print("at one", file=sys.stderr, flush=True)
    while not os.path.exists("one"):
        time.sleep(0.02)
    assert not lock.acquire(False)
assert lock.acquire(False)
print("right")
