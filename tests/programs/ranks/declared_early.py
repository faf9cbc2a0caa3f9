"""A rank that names libc's functions, and turns on crash reports, before its first region. The argument says which comes first."""
import ctypes, faulthandler, sys, time

libc = ctypes.CDLL("libc.so.6")
if sys.argv[1] == "loaded":
    ctypes.CDLL("liblockclock.so")
libc.pthread_mutex_lock.argtypes = libc.pthread_mutex_unlock.argtypes = [ctypes.c_void_p]
lockclock = ctypes.CDLL("liblockclock.so")
lockclock.lockclock_region.restype = ctypes.c_void_p
lockclock.lockclock_rank()
faulthandler.enable()
mutex = lockclock.lockclock_region(b"total", ctypes.c_size_t(4096))
total = ctypes.c_long.from_address(mutex + 64)
lockclock.lockclock_barrier()
for _ in range(50):
    assert libc.pthread_mutex_lock(mutex) == 0
    total.value += 1
    assert libc.pthread_mutex_unlock(mutex) == 0
    time.sleep(0.001)
lockclock.lockclock_barrier()
print(total.value)
