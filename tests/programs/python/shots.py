"""Several kernels in turn, with NumPy reading and changing their arrays in between."""
import numpy as np
from devito import Eq, Function, Grid, Inc, Operator, SparseTimeFunction, TimeFunction, mmax

grid = Grid(shape=(96, 64), extent=(95.0, 63.0))
image = Function(name="image", grid=grid)
for shot in range(3):
    u = TimeFunction(name="u", grid=grid, time_order=2, space_order=4)
    u.data[:, 20 + 25 * shot, 30] = 1
    receivers = SparseTimeFunction(name="receivers", grid=grid, npoint=12, nt=40)
    receivers.coordinates.data[:] = np.c_[np.linspace(4, 90, 12), np.full(12, 25.5)]
    step = Eq(u.forward, 2 * u - u.backward + 0.2 * u.laplace)
    Operator([step, receivers.interpolate(u), Inc(image, u * u)]).apply(time_M=38)
    image.data[:] *= 0.5
    print(shot, repr(abs(receivers.data).sum()), repr(image.data.sum()), repr(mmax(image)))
