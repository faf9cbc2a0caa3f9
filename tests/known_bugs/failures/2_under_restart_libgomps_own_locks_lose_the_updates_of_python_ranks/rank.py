import ctypes
import os
import sys

way = sys.argv[1]
lockclock, libgomp = ctypes.CDLL("liblockclock.so"), ctypes.CDLL("libgomp.so.1")
kernels = ctypes.CDLL("./prog", os.RTLD_DEEPBIND if way == "deep" else os.RTLD_LOCAL)
lockclock.lockclock_region.restype = ctypes.POINTER(ctypes.c_int)
survey = lockclock.lockclock_region(b"survey", ctypes.c_size_t(4096))
if lockclock.lockclock_rank() == 0:
    kernels.begin(survey)
lockclock.lockclock_barrier()
for _ in range(100):
    if way == "deep":
        kernels.add(survey, 1)
    else:
        libgomp.omp_set_lock(survey)
        survey[1] += 1
        libgomp.omp_unset_lock(survey)
    lockclock.lockclock_barrier()
print("RIGHT" if survey[1] == 300 else "WRONG", survey[1], "shots of 300, way:", way)
