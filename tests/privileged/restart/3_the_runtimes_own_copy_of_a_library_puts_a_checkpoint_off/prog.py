"""Starts one thread after another. Each sums a small array, and opens no file."""
import os
import sys
import threading

import numpy as np

sums = []
work = (lambda: sums.append(sum(range(10)))) if sys.argv[1] == "control" else (lambda: sums.append(np.arange(10).sum()))
for _ in range(40):
    if os.path.exists("end.cue"):
        break
    other = threading.Thread(target=work)
    other.start()
    other.join()
print("RIGHT" if set(sums) == {45} else "WRONG", len(sums), "threads")
