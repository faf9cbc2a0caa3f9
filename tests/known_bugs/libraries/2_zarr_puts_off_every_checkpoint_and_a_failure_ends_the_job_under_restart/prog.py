"""Writes one small array with zarr, and waits. The control writes it with NumPy."""

import importlib
import os
import sys
import time

numpy, zarr = map(importlib.import_module, ["numpy", "zarr"])
if sys.argv[1] == "control":
    numpy.save("image.npy", numpy.ones(4))
    image = numpy.load("image.npy")
else:
    image = zarr.open_group("out.zarr", mode="w").create_array("image", shape=4, dtype="f4", compressors=None)
    image[:] = 1
print("at one", file=sys.stderr, flush=True)
while not os.path.exists("one.cue"):
    time.sleep(0.1)
print("RIGHT" if image[:].sum() == 4 else "WRONG", image[:])
