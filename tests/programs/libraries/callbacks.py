"""Threads and a child give compiled code a callback that main has made, and their own."""

import ctypes
import os
import threading

libc = ctypes.CDLL(None)
Compare = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.POINTER(ctypes.c_int), ctypes.POINTER(ctypes.c_int))
callbacks: list[object] = []


def sort_with_all() -> None:
    """Adds more callbacks than one page holds."""
    callbacks.extend(Compare(lambda a, b: a[0] - b[0]) for _ in range(100))
    right = 0
    for callback in callbacks:
        picks = (ctypes.c_int * 3)(3, 1, 2)
        libc.qsort(picks, 3, ctypes.sizeof(ctypes.c_int), callback)
        right += list(picks) == [1, 2, 3]
    print(right, flush=True)


sort_with_all()
if os.fork() == 0:
    sort_with_all()
    os.execlp("true", "true")
os.wait()
thread = threading.Thread(target=sort_with_all)
thread.start()
thread.join()
sort_with_all()
