"""One serial function, compiled and called by the only thread."""
import numba
import numpy


@numba.njit
def energy(trace):
    total = 0.0
    for sample in trace:
        total += sample * sample
    return total

print("RIGHT" if energy(numpy.arange(10.0)) == 285 else "WRONG", "energy")
