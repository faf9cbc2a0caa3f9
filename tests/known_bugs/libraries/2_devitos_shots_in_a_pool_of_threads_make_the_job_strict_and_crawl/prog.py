"""Models three shots, each on fields of its own with one thread, by an operator that `main` has compiled and run before."""
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from devito import (
    Eq,
    Grid,
    Operator,
    SparseTimeFunction,
    TimeFunction,
    configuration,
    solve,
)

configuration["log-level"] = "WARNING"
grid = Grid(shape=(200, 200), extent=(1990.0, 1990.0))

def fields():
    u = TimeFunction(name="u", grid=grid, time_order=2, space_order=4)
    u.data[:, 100, 100] = 1
    line = SparseTimeFunction(name="line", grid=grid, npoint=50, nt=202)
    line.coordinates.data[:] = np.stack([np.linspace(100, 1900, 50), np.full(50, 900.0)], 1)
    return u, line

def shot(own):
    step.apply(u=own[0], line=own[1], dt=1.0, time_M=200, nthreads=1, nthreads_nonaffine=1)
    return np.array(own[1].data)

u, line = fields()
step = Operator([Eq(u.forward, solve(u.dt2 - 4 * u.laplace, u.forward))] + line.interpolate(u))
expected, shots = shot((u, line)), [fields() for _ in range(3)]
began = time.monotonic()
with ThreadPoolExecutor(3) as pool:
    gathers = list((map if sys.argv[1] == "control" else pool.map)(shot, shots))
is_right = expected.any() and all((gather == expected).all() for gather in gathers)
print("RIGHT" if is_right else "WRONG", f"three shots in {time.monotonic() - began:.1f} s")
