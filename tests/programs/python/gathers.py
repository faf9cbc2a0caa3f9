"""Keeps an HDF5 file and a netCDF-4 file open, and adds to both before and after each of two gates."""

import os
import sys
import time

import h5py
import netCDF4

with h5py.File("gather.h5", "w") as first, netCDF4.Dataset("gather.nc", "w") as second:
    second.createDimension("cell", 100_000)
    fields = [first.create_dataset("p", 100_000, "f4"), second.createVariable("p", "f4", "cell")]
    for field in fields:
        field[:] = 1
    for gate in ["one", "two"]:
        print("at", gate, file=sys.stderr)
        while not os.path.exists(gate):
            time.sleep(0.01)
        for field in fields:
            field[:] += 1
with h5py.File("gather.h5") as first, netCDF4.Dataset("gather.nc") as second:
    assert (first["p"][:] == 3).all() and (second["p"][:] == 3).all()
print("right")
