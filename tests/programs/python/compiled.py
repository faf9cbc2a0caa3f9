"""Numba's functions: serial ones, and `prange` with temporary arrays, a reduction and a list whose references all threads count."""
import sys
import threading

import numba
import numpy as np
from numba.typed import List


@numba.njit(nogil=True)
def ones(count):
    return len(np.ones(count))


@numba.njit(parallel=True)
def fill(cells, rows):
    total = 0
    for cell in numba.prange(len(cells)):
        cells[cell] = ones(cell % 5 + 1)
        if cell % 10_000 == 0:
            total += rows[0][1]
    return total


threading.Thread(target=threading.Event().wait, daemon=True).start()
rows, cells = List([np.arange(3)]), np.zeros(60_000, dtype=np.int64)
counts = rows._opaque.refcount
assert fill(cells, rows) == 6 and cells.sum() == 180_000
assert rows._opaque.refcount == counts and rows[0][2] == 2
found = []
caller = threading.Thread(target=lambda: found.append(ones(7)))
caller.start()
caller.join()
print(numba.threading_layer(), numba.get_num_threads(), *found, file=sys.stdout)
