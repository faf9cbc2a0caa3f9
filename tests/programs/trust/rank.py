"""A rank that uses the interpreter's own libraries, and a callback, once it has a region. With an argument it calls unknown code too."""

import ctypes
import sys

lockclock = ctypes.CDLL("liblockclock.so")
lockclock.lockclock_region.restype = ctypes.POINTER(ctypes.c_long)
answers = lockclock.lockclock_region(b"answers", 16)

for module in ("bz2", "lzma", "zlib"):
    __import__("hashlib").sha256(__import__(module).compress(b"trace"))
twice = ctypes.CFUNCTYPE(ctypes.c_long, ctypes.c_long)(lambda number: 2 * number)
if sys.argv[1:]:
    twice = ctypes.CDLL(sys.argv[1]).twice
answers[lockclock.lockclock_rank()] = twice(21)
lockclock.lockclock_barrier()
if lockclock.lockclock_rank() == 0 and answers[1] == 42:
    print("done")
