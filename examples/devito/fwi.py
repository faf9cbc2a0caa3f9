"""Acoustic full-waveform inversion in 3-D, with Devito.

    pip install devito h5py segyio tqdm
    export CC=lockclock-cc DEVITO_LANGUAGE=openmp
    python fwi.py shoot shots.sgy
    lockclock run --nodes 4 -- python fwi.py invert shots.sgy model.h5

`shoot` makes up a survey over a buried lens. `invert` starts without the lens, and finds it by steepest descent.
Give both the same --cells. Lengths are in metres, and times in milliseconds.
"""
# mypy: disable-error-code="import-untyped"
import argparse
import hashlib
from dataclasses import dataclass
from typing import Any

import h5py
import numpy as np
import segyio
from devito import (
    ConditionalDimension,
    Constant,
    Eq,
    Function,
    Grid,
    Max,
    Min,
    Operator,
    SparseTimeFunction,
    TimeFunction,
    configuration,
    cos,
    sin,
    solve,
)
from numpy.typing import NDArray
from segyio import TraceField
from tqdm import tqdm

Array = NDArray[np.float32]

SPACING, DT, PEAK_KHZ = 20, 3.0, 0.008
SPONGE_CELLS = 10
# Of sources and receivers, which lie just inside the sponge.
DEPTH = (SPONGE_CELLS + 1) * SPACING
RECEIVER_GAP = 8 * SPACING
STEPS_PER_SAMPLE = 4
# The most that an iteration changes a cell's squared slowness, in s²/km².
LARGEST_CHANGE = 0.004


@dataclass
class Shot:
    source: tuple[int, int]
    traces: Array  # a row for each sample, and a column for each receiver


class Solver:
    """The wave equation and its adjoint, for one fixed spread of receivers.

    Only operators touch the large arrays, so each part of those stays with the threads that compute it.
    """

    def __init__(self, cells: tuple[int, ...], samples: int, receivers: list[tuple[int, int]], lens: float) -> None:
        """The model's speed grows with depth. In the lens, its squared slowness is lower by the fraction `lens`."""
        grid = Grid(shape=cells, extent=tuple(SPACING * (count - 1.0) for count in cells))
        (x, y, z), time = grid.dimensions, grid.time_dim
        self.steps = samples * STEPS_PER_SAMPLE
        self.model = m = Function(name="m", grid=grid)  # squared slowness
        distance = (3 * x / cells[0] - 1.5) ** 2 + (4 * y / cells[1] - 2) ** 2 + (z / SPONGE_CELLS - 2.4) ** 2
        layers = Function(name="layers", dimensions=[z], shape=cells[2:], grid=grid)
        layers.data[:] = np.linspace(1.8, 2.4, cells[2]) ** -2
        Operator(Eq(m, layers * (1 - lens * Max(0, 1 - distance))), name="begin").apply()

        sample = ConditionalDimension("sample", parent=time, factor=STEPS_PER_SAMPLE)
        self.source = SparseTimeFunction(name="source", grid=grid, npoint=1, nt=samples, time_dim=sample)
        phase = (np.pi * (PEAK_KHZ * DT * STEPS_PER_SAMPLE * np.arange(samples) - 1)) ** 2
        self.source.data[:, 0] = (1 - 2 * phase) * np.exp(-phase)
        self.spread = SparseTimeFunction(name="spread", grid=grid, npoint=len(receivers), nt=samples, time_dim=sample)
        self.spread.coordinates.data[:] = [(*place, DEPTH) for place in receivers]

        u = TimeFunction(name="u", grid=grid, time_order=2, space_order=8)
        # The gradient is taken at the peak frequency. So of the forward wave, only its Fourier coefficients there are kept.
        cosine, sine, gradient = (Function(name=name, grid=grid) for name in ["cosine", "sine", "gradient"])
        angle = 2 * np.pi * PEAK_KHZ * DT * time
        wave, damping = m * u.dt2 - u.laplace, sponge(grid) * (u.forward - u.backward) / (2 * DT)
        forward = [
            Eq(u.forward, solve(wave + damping, u.forward)),
            Eq(cosine, cosine + cos(angle) * u),
            Eq(sine, sine + sin(angle) * u),
            self.source.inject(u.forward, self.source * DT**2 / m),
            self.spread.interpolate(u),
        ]
        adjoint = [
            Eq(u.backward, solve(wave - damping, u.backward)),
            Eq(gradient, gradient + (cosine * cos(angle) + sine * sin(angle)) * u),
            self.spread.inject(u.backward, self.spread * DT**2 / m),
        ]
        calm = [Eq(u.subs(grid.stepping_dim, level), 0) for level in range(3)]
        self.forward = Operator([*calm, Eq(cosine, 0), Eq(sine, 0)], name="clear"), Operator(forward, name="forward")
        self.adjoint = Operator(calm, name="calm"), Operator(adjoint, name="adjoint")

        direction = gradient * Min(1, Max(0, z - DEPTH // SPACING - 2))
        self.peaks = Function(name="peaks", dimensions=[x], shape=cells[:1], grid=grid)
        self.measure = Operator(Eq(self.peaks, Max(self.peaks, abs(direction))), name="measure")
        self.update = Operator([Eq(m, m - Constant("scale") * direction), Eq(gradient, 0)], name="update")

    def run(self, prepare: Operator, propagate: Operator) -> None:
        prepare.apply()
        propagate.apply(time_m=0, time_M=self.steps - 1, dt=DT)

    def fire(self, source: tuple[int, int]) -> Array:
        """What the receivers record."""
        self.source.coordinates.data[0] = (*source, DEPTH)
        self.run(*self.forward)
        return np.array(self.spread.data)

    def add_to_gradient(self, shot: Shot) -> float:
        """Gives the shot's misfit."""
        residual = self.spread.data[:] = self.fire(shot.source) - shot.traces
        self.run(*self.adjoint)
        return float(np.square(residual, dtype=np.float64).sum() / 2)

    def descend(self) -> None:
        """Changes the model below the spread, and clears the gradient."""
        self.peaks.data[:] = 0
        self.measure.apply()
        self.update.apply(scale=LARGEST_CHANGE / float(self.peaks.data.max()))


def sponge(grid: Grid) -> Any:
    """Damping that grows towards each face."""
    profiles = []
    for axis, count in zip(grid.dimensions, grid.shape):
        profiles.append(Function(name=f"damping_{axis}", dimensions=[axis], shape=[count], grid=grid))
        cells_from_face = np.minimum(np.arange(count), np.arange(count)[::-1])
        profiles[-1].data[:] = 0.03 * np.maximum(0, 1 - cells_from_face / SPONGE_CELLS) ** 2
    return sum(profiles)


def shoot(path: str, cells: tuple[int, ...], shots: int, samples: int) -> None:
    length, width = (SPACING * (count - 1) for count in cells[:2])
    receivers = [(x, y) for x in range(DEPTH, length - DEPTH, RECEIVER_GAP) for y in range(DEPTH, width - DEPTH, RECEIVER_GAP)]
    solver = Solver(cells, samples, receivers, lens=0.2)

    layout = segyio.spec()
    layout.format = segyio.SegySampleFormat.IEEE_FLOAT_4_BYTE
    layout.samples, layout.tracecount = DT * STEPS_PER_SAMPLE * np.arange(samples), shots * len(receivers)
    with segyio.create(path, layout) as file:
        for shot in tqdm(range(shots), unit="shot"):
            source = length * (shot + 1) // (shots + 1), width // 2
            for index, (receiver, trace) in enumerate(zip(receivers, solver.fire(source).T), shot * len(receivers)):
                file.trace[index] = np.ascontiguousarray(trace)
                fields = TraceField.SourceX, TraceField.SourceY, TraceField.GroupX, TraceField.GroupY, TraceField.FieldRecord
                file.header[index] = dict(zip(fields, (*source, *receiver, shot)))


def read_survey(path: str) -> tuple[list[tuple[int, int]], list[Shot]]:
    """The receivers, which all shots share, and the shots."""
    with segyio.open(path, ignore_geometry=True) as file:
        def places(x: int, y: int) -> list[tuple[int, int]]:
            return list(zip(file.attributes(x)[:], file.attributes(y)[:]))

        _, firsts = np.unique(file.attributes(TraceField.FieldRecord)[:], return_index=True)
        count = file.tracecount // len(firsts)
        sources = places(TraceField.SourceX, TraceField.SourceY)
        shots = [Shot(sources[first], file.trace.raw[first : first + count].T) for first in firsts]
        return places(TraceField.GroupX, TraceField.GroupY)[:count], shots


def invert(survey: str, output: str, cells: tuple[int, ...], iterations: int) -> None:
    receivers, shots = read_survey(survey)
    solver = Solver(cells, len(shots[0].traces), receivers, lens=0)
    with h5py.File(output, "w") as file, tqdm(total=iterations * len(shots), unit="shot") as bar:
        misfits = file.create_dataset("misfit", (iterations,), dtype=np.float64)
        for iteration in range(iterations):
            misfit = 0.0
            for shot in shots:
                misfit += solver.add_to_gradient(shot)
                bar.update()
            solver.descend()
            misfits[iteration] = misfit
            bar.write(f"iteration {iteration}: misfit {misfit:.6e}")
        speed = file["speed"] = 1 / np.sqrt(np.asarray(solver.model.data))
    print("fingerprint", hashlib.sha256(speed).hexdigest()[:16])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("task", choices=["shoot", "invert"])
    parser.add_argument("survey", help="a SEG-Y file")
    parser.add_argument("model", nargs="?", default="model.h5", help="the HDF5 file that invert writes")
    parser.add_argument("--cells", type=int, nargs=3, default=[128, 64, 64])
    parser.add_argument("--shots", type=int, default=4, help="for shoot")
    parser.add_argument("--samples", type=int, default=60, help="for shoot")
    parser.add_argument("--iterations", type=int, default=3, help="for invert")
    options = parser.parse_args()
    configuration["log-level"] = "WARNING"
    tqdm.monitor_interval = 0  # A second thread of Python's would make every lock and atomic addition cost messages.
    if options.task == "shoot":
        shoot(options.survey, tuple(options.cells), options.shots, options.samples)
    else:
        invert(options.survey, options.model, tuple(options.cells), options.iterations)


if __name__ == "__main__":
    main()
