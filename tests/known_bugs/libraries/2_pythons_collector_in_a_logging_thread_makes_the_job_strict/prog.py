"""Only `main` calls h5py, and only between kernels. The one other thread of Python's is the listener of the standard logging module."""
import gc
import logging
import logging.handlers
import queue
import sys

import h5py
import numpy as np
from numba import njit, prange


@njit(parallel=True)
def scale(field):
    for row in prange(field.shape[0]):
        for column in range(field.shape[1]):
            field[row, column] += 1

field = np.zeros((64, 100))
scale(field)
if sys.argv[1] == "control":
    gc.disable()

records = queue.Queue()
# It keeps the lines, to write them in batches.
batches = logging.handlers.BufferingHandler(10**6)
batches.emit = lambda record: batches.buffer.append([[word] for word in record.getMessage().split()])
listener = logging.handlers.QueueListener(records, batches)
log = logging.getLogger("survey")
log.setLevel(logging.INFO)
log.addHandler(logging.handlers.QueueHandler(records))
listener.start()

with h5py.File("gathers.h5", "w") as out:
    for shot in range(30):
        scale(field)
        out[f"shot{shot}"] = field
        log.info("shot %d has %s", shot, " ".join(map(str, range(400))))
        records.join()
listener.stop()
print("RIGHT" if field.sum() == 31 * field.size and len(batches.buffer) == 30 else "WRONG", "30 shots")
