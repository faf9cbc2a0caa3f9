"""Full-waveform inversion in Devito: SEG-Y in, L-BFGS, HDF5 out. Nothing here knows of lockclock.

    pip install devito segyio h5py scipy tqdm
    DEVITO_LANGUAGE=openmp lockclock run --nodes 4 -- python fwi.py --shape 192 96 96

If the survey's file does not exist, it is first modelled over a buried lens.
"""
# mypy: disable-error-code="import-untyped, no-any-return"
import argparse
import hashlib
from pathlib import Path

import h5py
import numpy as np
import segyio
from devito import (
    ConditionalDimension,
    Eq,
    Function,
    Grid,
    Inc,
    Operator,
    SparseTimeFunction,
    TimeFunction,
    configuration,
    solve,
)
from numpy.typing import NDArray
from scipy.optimize import minimize
from segyio import TraceField
from tqdm import tqdm

Array = NDArray[np.float32]

SPACING, DT = 10.0, 1.5  # metres and milliseconds
DEPTH = 20.0  # of sources and receivers
SPONGE = 10  # cells that absorb, at the sides and the bottom
SNAPSHOT_STEPS = 8
SLOWEST, FASTEST = 1.5, 3.0  # km/s
FIRST_STEP = 0.001  # of the squared slowness, as a root mean square


class Solver:
    """Acoustic modelling, and its gradient with respect to the squared slowness."""

    def __init__(self, shape: tuple[int, ...], steps: int, receivers: Array) -> None:
        grid = Grid(shape=shape, extent=tuple(SPACING * (cells - 1) for cells in shape))
        self.steps = steps
        self.m, self.gradient, damping = (Function(name=name, grid=grid) for name in ("m", "gradient", "damping"))
        for axis, index in enumerate(np.ogrid[tuple(slice(cells) for cells in shape)]):
            inside = shape[axis] - 1 - index if axis == 2 else np.minimum(index, shape[axis] - 1 - index)
            damping.data[:] += 0.05 * (np.maximum(SPONGE - inside, 0) / SPONGE) ** 2

        self.source = SparseTimeFunction(name="source", grid=grid, npoint=1, nt=steps)
        phase = (np.pi * 0.015 * (DT * np.arange(steps) - 70)) ** 2
        self.source.data[:, 0] = (1 - 2 * phase) * np.exp(-phase)
        self.traces = SparseTimeFunction(name="traces", grid=grid, npoint=len(receivers), nt=steps, coordinates=receivers)

        sometimes = ConditionalDimension("sometimes", parent=grid.time_dim, factor=SNAPSHOT_STEPS)
        snapshots = TimeFunction(name="snapshots", grid=grid, save=steps // SNAPSHOT_STEPS + 1, time_dim=sometimes)
        u = self.wave = TimeFunction(name="u", grid=grid, time_order=2, space_order=8)
        self.forward = Operator([
            Eq(u.forward, solve(self.m * u.dt2 - u.laplace + damping * u.dt, u.forward)),
            self.source.inject(u.forward, self.source * DT**2 / self.m),
            self.traces.interpolate(u),
            Eq(snapshots, u),
        ], subs=grid.spacing_map)
        self.adjoint = Operator([
            Eq(u.backward, solve(self.m * u.dt2 - u.laplace + damping * u.dt.T, u.backward)),
            self.traces.inject(u.backward, self.traces * DT**2 / self.m),
            Inc(self.gradient, -SNAPSHOT_STEPS * snapshots * u.dt2),
        ], subs=grid.spacing_map)

    def shoot(self, source: Array) -> Array:
        self.source.coordinates.data[0] = source
        self.wave.data[:] = 0
        self.forward.apply(time_m=1, time_M=self.steps - 2, dt=DT)
        return np.array(self.traces.data)

    def add_gradient(self, residual: Array) -> None:
        self.traces.data[:] = residual
        self.wave.data[:] = 0
        self.adjoint.apply(time_m=1, time_M=self.steps - 2, dt=DT)
        self.traces.data[:] = 0


def background(shape: tuple[int, ...]) -> Array:
    return np.broadcast_to(np.linspace(1.8, 2.4, shape[2], dtype=np.float32), shape).copy()


def model_survey(path: Path, shape: tuple[int, ...], steps: int, shots: int) -> None:
    x, y, z = (index / cells for index, cells in zip(np.ogrid[tuple(slice(cells) for cells in shape)], shape, strict=True))
    speed = background(shape) + 0.3 * np.exp(-((x - 0.5) ** 2 + (y - 0.5) ** 2 + (z - 0.35) ** 2) / 0.02)
    xs, ys = (SPACING * np.arange(SPONGE, cells - SPONGE, 4) for cells in shape[:2])
    receivers = np.array([(east, north, DEPTH) for east in xs for north in ys], dtype=np.float32)
    solver = Solver(shape, steps, receivers)
    solver.m.data[:] = speed**-2

    layout = segyio.spec()
    layout.format, layout.samples, layout.tracecount = 5, DT * np.arange(steps), shots * len(receivers)
    with segyio.create(path, layout) as survey:
        for shot, east in enumerate(tqdm(np.linspace(xs[0], xs[-1], shots + 2)[1:-1].round(), desc="modelling")):
            source = np.array((east, ys.mean(), DEPTH), dtype=np.float32)
            for index, (receiver, trace) in enumerate(zip(receivers, solver.shoot(source).T, strict=True), shot * len(receivers)):
                survey.header[index] = {
                    TraceField.FieldRecord: shot,
                    TraceField.SourceX: int(source[0]), TraceField.SourceY: int(source[1]),
                    TraceField.GroupX: int(receiver[0]), TraceField.GroupY: int(receiver[1]),
                }
                survey.trace[index] = np.ascontiguousarray(trace)


def read_survey(path: Path) -> tuple[Array, Array, Array]:
    """Gives the sources, the receivers that all shots share, and a gather for each shot."""
    with segyio.open(path, ignore_geometry=True) as survey:
        shots = len(np.unique(survey.attributes(TraceField.FieldRecord)[:]))

        def places(east: int, north: int) -> Array:
            columns = survey.attributes(east)[:], survey.attributes(north)[:], np.full(survey.tracecount, DEPTH)
            return np.stack(columns, axis=1).astype(np.float32).reshape(shots, -1, 3)

        gathers = survey.trace.raw[:].reshape(shots, -1, len(survey.samples)).transpose(0, 2, 1)
        return places(TraceField.SourceX, TraceField.SourceY)[:, 0], places(TraceField.GroupX, TraceField.GroupY)[0], gathers


def invert(survey: Path, result: Path, shape: tuple[int, ...], iterations: int) -> None:
    sources, receivers, gathers = read_survey(survey)
    solver = Solver(shape, gathers.shape[1], receivers)
    misfits: list[float] = []

    start = background(shape) ** -2
    unit = FIRST_STEP * start.size**0.5  # The first step of L-BFGS has a length of 1.

    def model(change: NDArray[np.float64]) -> Array:
        return np.clip(start + unit * change.reshape(shape).astype(np.float32), FASTEST**-2, SLOWEST**-2)

    def misfit_and_gradient(change: NDArray[np.float64]) -> tuple[float, NDArray[np.float64]]:
        solver.m.data[:] = model(change)
        solver.gradient.data[:] = 0
        misfit = 0.0
        for source, observed in zip(tqdm(sources, desc=f"gradient {len(misfits) + 1}"), gathers, strict=True):
            residual = solver.shoot(source) - observed
            misfit += 0.5 * float(np.sum(residual**2, dtype=np.float64))
            solver.add_gradient(residual)
        misfits.append(misfit)
        print(f"misfit {misfit / misfits[0]:.4f}", flush=True)
        gradient = np.array(solver.gradient.data, dtype=np.float64)
        gradient[:, :, :5] = 0  # It is all sources and receivers there.
        return misfit / misfits[0], gradient.ravel() * (unit / misfits[0])

    found = minimize(misfit_and_gradient, np.zeros(start.size), jac=True, method="L-BFGS-B", options={"maxiter": iterations, "gtol": 0})
    speed = model(found.x) ** -0.5
    with h5py.File(result, "w") as file:
        file.create_dataset("speed", data=speed).attrs["spacing"] = SPACING
        file.create_dataset("misfits", data=misfits)
    print("fingerprint", hashlib.sha256(speed.tobytes()).hexdigest()[:16])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--shape", type=int, nargs=3, default=(192, 96, 96), metavar="CELLS")
    parser.add_argument("--steps", type=int, default=600)
    parser.add_argument("--shots", type=int, default=4)
    parser.add_argument("--iterations", type=int, default=3)
    parser.add_argument("--survey", type=Path, default="survey.sgy")
    parser.add_argument("--result", type=Path, default="model.h5")
    options = parser.parse_args()
    configuration["log-level"] = "WARNING"
    if not options.survey.exists():
        model_survey(options.survey, tuple(options.shape), options.steps, options.shots)
    invert(options.survey, options.result, tuple(options.shape), options.iterations)


if __name__ == "__main__":
    main()
