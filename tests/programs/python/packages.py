"""Goes back with an HDF5 and a netCDF file open, and with Numba's code compiled, serial and parallel."""
import h5py
import netCDF4
import numba
import numpy as np
from gate import gate


def energy(trace):
    total = 0.0
    for index in numba.prange(len(trace)):
        total += trace[index] ** 2
    return total


kernels, trace = [numba.njit(energy), numba.njit(energy, parallel=True)], np.arange(1000.0)
with h5py.File("a.h5", "w") as one, netCDF4.Dataset("b.nc", "w") as other:
    other.createDimension("run", 4)
    results = one.create_dataset("energy", (4,), "f8"), other.createVariable("energy", "f8", "run")
    for run in range(4):
        if run == 2:
            gate()
        results[0][run] = results[1][run] = kernels[run % 2](run * trace)
with h5py.File("a.h5") as one, netCDF4.Dataset("b.nc") as other:
    assert list(one["energy"]) == list(other["energy"][:]) == [332833500 * run**2 for run in range(4)]
assert numba.threading_layer() == "omp"
print("right")
