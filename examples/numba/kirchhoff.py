"""Kirchhoff migration with Numba's `prange`. Nothing here knows of lockclock.

    pip install numba
    lockclock run --nodes 4 -- python kirchhoff.py [CELLS_A_SIDE [TRACES]]
"""
# mypy: disable-error-code="call-arg, arg-type, assignment, operator, call-overload"
import hashlib
import math
import sys

import numpy as np
from numba import njit, prange
from numpy.typing import NDArray

Array = NDArray[np.float32]

SPACING, SPEED, DT = 10.0, 2000.0, 0.004  # metres, m/s and seconds
SAMPLES = 750


@njit
def arrival(source: Array, receiver: Array, x: float, y: float, depth: float) -> float:
    """The sample at which a trace has the echo of a point."""
    down = math.sqrt((source[0] - x) ** 2 + (source[1] - y) ** 2 + depth**2)
    up = math.sqrt((receiver[0] - x) ** 2 + (receiver[1] - y) ** 2 + depth**2)
    return (down + up) / (SPEED * DT)


@njit(parallel=True)
def model(sources: Array, receivers: Array, scatterers: Array) -> Array:
    traces = np.zeros((len(sources), SAMPLES), dtype=np.float32)
    for trace in prange(len(traces)):
        for x, y, depth in scatterers:
            phase = (np.pi * 20 * DT * (np.arange(SAMPLES) - arrival(sources[trace], receivers[trace], x, y, depth))) ** 2
            traces[trace] += (1 - 2 * phase) * np.exp(-phase)
    return traces


@njit(parallel=True)
def migrate(sources: Array, receivers: Array, traces: Array, cells: int) -> Array:
    image = np.zeros((cells, cells, cells), dtype=np.float32)
    for column in prange(cells * cells):
        i, j = column // cells, column % cells
        for source, receiver, trace in zip(sources, receivers, traces):
            for k in range(cells):
                time = arrival(source, receiver, i * SPACING, j * SPACING, k * SPACING)
                sample = int(time)
                if sample < SAMPLES - 1:
                    image[i, j, k] += (sample + 1 - time) * trace[sample] + (time - sample) * trace[sample + 1]
    return image


cells = int(sys.argv[1]) if len(sys.argv) > 1 else 128
count = int(sys.argv[2]) if len(sys.argv) > 2 else 4000
sources, receivers = np.random.default_rng(1).uniform(0, SPACING * cells, (2, count, 2)).astype(np.float32)
scatterers = SPACING * np.array([(cells // 2, cells // 2, cells // 2), (cells // 4, cells // 2, cells // 3)], dtype=np.float32)
image = migrate(sources, receivers, model(sources, receivers, scatterers), cells)
print("brightest at", *np.unravel_index(image.argmax(), image.shape))
print("fingerprint", hashlib.sha256(image.tobytes()).hexdigest()[:16])
