"""A thread multiplies matrices, which has OpenBLAS scanned for atomics. Then it waits for a cue."""
import os
import sys
import threading
import time

import numpy as np

sums = []
other = threading.Thread(target=lambda: sums.append((np.ones((9, 9)) @ np.ones((9, 9))).sum()))
other.start()
other.join()
print("at end", file=sys.stderr)
while not os.path.exists("end.cue"):
    time.sleep(0.05)
print("RIGHT" if sums == [729] else "WRONG", sums)
