"""A rank that loads lockclock with ctypes, and takes a region's mutex through libc and through a library that it loads later."""
import ctypes, time

lockclock = ctypes.CDLL("liblockclock.so")
lockclock.lockclock_region.restype = ctypes.c_void_p
start = lockclock.lockclock_region(b"total", ctypes.c_size_t(4096))
mutex, total = ctypes.c_void_p(start), ctypes.c_long.from_address(start + 64)
libc, later = ctypes.CDLL("libc.so.6"), ctypes.CDLL("./liblater.so")
lockclock.lockclock_barrier()
for lock, unlock in 25 * [(libc.pthread_mutex_lock, libc.pthread_mutex_unlock), (later.lock, later.unlock)]:
    assert lock(mutex) == 0
    total.value += 1
    assert unlock(mutex) == 0
    time.sleep(0.001)
lockclock.lockclock_barrier()
print(total.value)
