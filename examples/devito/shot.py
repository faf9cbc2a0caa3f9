"""A seismic shot over a buried dome, in Devito. Nothing here knows of lockclock.

    pip install devito
    CC=lockclock-cc DEVITO_LANGUAGE=openmp lockclock run --nodes 4 -- python shot.py [CELLS_A_SIDE [STEPS]]
"""
import hashlib
import sys

import numpy as np
from devito import Eq, Function, Grid, Operator, SparseTimeFunction, TimeFunction, solve

cells = int(sys.argv[1]) if len(sys.argv) > 1 else 128
steps = int(sys.argv[2]) if len(sys.argv) > 2 else 2 * cells
spacing, dt = 10.0, 1.2  # metres and milliseconds
side = spacing * (cells - 1)
grid = Grid(shape=(cells,) * 3, extent=(side,) * 3)

speed = Function(name="speed", grid=grid)
x, y, z = np.ogrid[:cells, :cells, :cells]
speed.data[:] = 1.8
speed.data[(x - cells / 2) ** 2 + (y - cells / 2) ** 2 + (z - cells) ** 2 < (0.6 * cells) ** 2] = 3.2

source = SparseTimeFunction(name="source", grid=grid, npoint=1, nt=steps)
source.coordinates.data[0] = 0.5 * side, 0.5 * side, 0.2 * side
phase = (np.pi * 0.015 * (dt * np.arange(steps) - 70)) ** 2
source.data[:, 0] = (1 - 2 * phase) * np.exp(-phase)

u = TimeFunction(name="u", grid=grid, time_order=2, space_order=8)
wave = Eq(u.forward, solve(u.dt2 - speed**2 * u.laplace, u.forward))
Operator([wave, source.inject(u.forward, source)]).apply(time_M=steps - 1, dt=dt)

section = np.array(u.data[steps % 3, :, cells // 2, :]).T
shades, loudest = "#+-  .oO", np.percentile(abs(section), 99)
for row in section[np.linspace(0, cells - 1, 32, dtype=int)][:, np.linspace(0, cells - 1, 72, dtype=int)]:
    print("".join(shades[int(np.clip(4 + 4 * value / loudest, 0, 7))] for value in row).rstrip())
print("fingerprint", hashlib.sha256(np.ascontiguousarray(u.data[steps % 3])).hexdigest()[:16])
