"""Times Devito's steps: an 8th-order wave with one source and a line of 101 receivers. Nothing here knows of lockclock.

    CC=lockclock-cc DEVITO_LANGUAGE=openmp lockclock run -- python devito_steps.py 860x860x860 --steps 50

It ends with a fingerprint of the receivers' traces, which must be that of a native run with the same arguments.
"""
import argparse
import hashlib
import time

import numpy as np
from devito import Eq, Function, Grid, Operator, SparseTimeFunction, TimeFunction, configuration, sin, solve

parser = argparse.ArgumentParser()
parser.add_argument("shape", type=lambda text: tuple(map(int, text.split("x"))))
parser.add_argument("--steps", type=int, default=50, help="in each lap")
parser.add_argument("--laps", type=int, default=3)
parser.add_argument("--tilted", action="store_true", help="a tilted anisotropic medium: two fields, and six parameters")
parser.add_argument("--filled", action="store_true", help="start with waves everywhere, so that every halo changes")
options = parser.parse_args()
configuration["log-level"] = "ERROR"

FIRST_STEPS, SPACING = 6, 10.0
began, dt = time.time(), 0.8 if options.tilted else 1.2
all_steps = FIRST_STEPS + options.laps * options.steps
extent = np.array([SPACING * (cells - 1) for cells in options.shape])
grid = Grid(shape=options.shape, extent=tuple(extent))


def say(text):
    print(f"{time.time() - began:7.2f} s  {text}", flush=True)


def wavefield(name):
    field = TimeFunction(name=name, grid=grid, time_order=2, space_order=8)
    field.data
    return field


def parameter(name, value):
    field = Function(name=name, grid=grid, space_order=4)
    field.data_with_halo[:] = value
    return field


def tilted(u, speed):
    v, axis = wavefield("v"), [parameter(f"n{name}", part) for name, part in zip("xyz", (0.36, 0.48, 0.8))]
    epsilon, delta = parameter("epsilon", 1.4), parameter("delta", 1.1)

    def slope(field, name):
        return getattr(field, f"d{name}")(fd_order=4)

    def along_axis(field):
        first = sum(part * slope(field, name) for name, part in zip("xyz", axis))
        return sum(slope(part * first, name) for name, part in zip("xyz", axis))

    across, along, scale = u.laplace - along_axis(u), along_axis(v), (grid.stepping_dim.spacing * speed) ** 2
    return [
        Eq(u.forward, 2 * u - u.backward + scale * (epsilon * across + delta * along)),
        Eq(v.forward, 2 * v - v.backward + scale * (delta * across + along)),
    ]


speed = Function(name="speed", grid=grid)
speed.data[:] = 1.8
speed.data[:, :, options.shape[2] // 2 :] = 3.2
source = SparseTimeFunction(name="source", grid=grid, npoint=1, nt=all_steps)
source.coordinates.data[0] = extent * (0.5, 0.5, 0.2)
phase = (np.pi * 0.015 * (dt * np.arange(all_steps) - 20)) ** 2
source.data[:, 0] = (1 - 2 * phase) * np.exp(-phase)
receivers = SparseTimeFunction(name="receivers", grid=grid, npoint=101, nt=all_steps)
receivers.coordinates.data[:] = extent * (0, 0.5, 0.2) + (0, 0, 20)
receivers.coordinates.data[:, 0] = np.linspace(0, extent[0], 101)

u = wavefield("u")
wave = tilted(u, speed) if options.tilted else [Eq(u.forward, solve(u.dt2 - speed**2 * u.laplace, u.forward))]
if options.filled:
    x, y, z = grid.dimensions
    Operator([Eq(u, 1e-3 * sin(0.1 * x + 0.23 * y + 0.37 * z))]).apply(time_m=0, time_M=0)
operator = Operator([*wave, source.inject(u.forward, source), receivers.interpolate(u)])
operator.cfunction
say("set up")

operator.apply(time_m=0, time_M=FIRST_STEPS - 1, dt=dt)
say(f"the first {FIRST_STEPS} steps")
for first in range(FIRST_STEPS, all_steps, options.steps):
    lap_began = time.time()
    operator.apply(time_m=first, time_M=first + options.steps - 1, dt=dt)
    say(f"{(time.time() - lap_began) / options.steps * 1e3:.1f} ms a step")
say(f"fingerprint {hashlib.sha256(np.ascontiguousarray(receivers.data)).hexdigest()[:16]}")
