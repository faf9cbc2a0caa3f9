"""Writes an HDF5 file for each shot that has none yet. Only the control writes them with NumPy, which takes no lock."""
import os
import sys
import time

import h5py
import numpy

names = [f"shot{shot}.h5" for shot in range(6)]
for shot, name in enumerate(names):
    if os.path.exists(name):
        continue
    time.sleep(0.3)  # This stands for the computation.
    traces = numpy.full((100, 100), shot + 1.0)
    if sys.argv[1] == "control":
        traces.tofile(name)
    else:
        with h5py.File(name, "w") as file:
            file["traces"] = traces
print("at end", file=sys.stderr, flush=True)
while not os.path.exists("../end.cue"):
    time.sleep(0.01)
sizes = [os.path.getsize(name) for name in names]
print("RIGHT" if all(sizes) else "WRONG", "the shots' files have", *sizes, "bytes")
