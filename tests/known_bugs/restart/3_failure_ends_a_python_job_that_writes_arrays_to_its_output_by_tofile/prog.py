"""Writes an array to standard output, and waits for a cue."""
import os
import sys
import time

import numpy as np

if sys.argv[1] == "control":
    print(0, 1, 2, end="")
else:
    np.arange(3).tofile(sys.stdout, sep=" ")
print("at end", file=sys.stderr)
while not os.path.exists("end.cue"):
    time.sleep(0.05)
print("\nRIGHT")
