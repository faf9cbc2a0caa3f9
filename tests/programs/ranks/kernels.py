"""A rank that loads lockclock, and then kernels that are not linked with it. It prints the outcome of what its argument names."""
import ctypes
import sys

libcs_lock = ctypes.CDLL(None).pthread_mutex_lock
lockclock, kernels = ctypes.CDLL("liblockclock.so"), ctypes.CDLL("./kernels")
lockclock.lockclock_region.restype = ctypes.c_void_p
survey = ctypes.c_void_p(lockclock.lockclock_region(b"survey", ctypes.c_size_t(1 << 20)))
is_first = lockclock.lockclock_rank() == 0


def count() -> None:
    if is_first:
        kernels.begin(survey)
    lockclock.lockclock_barrier()
    for _ in range(20):
        kernels.count(survey)
    lockclock.lockclock_barrier()
    print(kernels.counted(survey), kernels.count_privately())


def count_by_libgomps_own() -> None:
    libgomp, total = ctypes.CDLL("libgomp.so.1"), ctypes.cast(survey, ctypes.POINTER(ctypes.c_int))
    for _ in range(20):
        libgomp.omp_set_lock(survey)
        total[1] += 1
        libgomp.omp_unset_lock(survey)
        lockclock.lockclock_barrier()
    print(total[1])


def hand_over() -> None:
    stale = 0
    for step in range(1, 6):
        if is_first:
            kernels.post(survey, step)
        stale += kernels.take(survey, step)
        lockclock.lockclock_barrier()
    print(stale)


def lock_after_a_store() -> None:
    ctypes.memset(survey, 0, 64)
    print(libcs_lock(survey))


globals()[sys.argv[1]]()
