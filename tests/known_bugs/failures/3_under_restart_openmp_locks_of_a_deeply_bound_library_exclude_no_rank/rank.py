import ctypes
import os
import sys

lockclock = ctypes.CDLL("liblockclock.so")
kernels = ctypes.CDLL("./prog", os.RTLD_LOCAL if sys.argv[1] == "control" else os.RTLD_DEEPBIND)
lockclock.lockclock_region.restype = ctypes.c_void_p
survey = ctypes.c_void_p(lockclock.lockclock_region(b"survey", ctypes.c_size_t(4096)))
if lockclock.lockclock_rank() == 0:
    kernels.begin(survey)
lockclock.lockclock_barrier()
for _ in range(100):
    kernels.add(survey, 1)
lockclock.lockclock_barrier()
shots = kernels.add(survey, 0)
print("RIGHT" if shots == 300 else "WRONG", shots, "shots of 300")
