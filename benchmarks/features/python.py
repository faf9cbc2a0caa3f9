"""The features of Python, timed as in features.h. table.py runs it: as ranks if it names the library, or else as one thread."""

import ctypes
import os
import sys
import time
from collections.abc import Callable

SMALL, LARGE = 256, 8 << 20


def ranks_features(library: ctypes.CDLL, region: int) -> dict[str, Callable[[], object]]:
    def section(mutex: int) -> None:
        library.pthread_mutex_lock(ctypes.c_void_p(mutex))
        ctypes.c_long.from_address(mutex + 64).value += 1
        library.pthread_mutex_unlock(ctypes.c_void_p(mutex))

    own = region + 4096 * (2 + library.lockclock_rank())
    return {"barrier": library.lockclock_barrier, "mutex": lambda: section(region + 4096), "mutex_own": lambda: section(own)}


def common_features(me: int) -> dict[str, Callable[[], object]]:
    source, sink, data = os.open("input", os.O_RDONLY), os.open(f"output{me}", os.O_WRONLY | os.O_CREAT), b"1" * LARGE
    return {
        "malloc_small": lambda: [str(index) for index in range(SMALL)],
        "malloc_large": lambda: bytearray(data),
        "write_small": lambda: os.write(sink, data[:SMALL]),
        "write_large": lambda: os.write(sink, data),
        "read_small": lambda: os.pread(source, SMALL, 0),
        "read_large": lambda: os.pread(source, LARGE, 0),
        "create_file": lambda: open(f"other{me}", "w").close(),
        "open_file": lambda: open("input").close(),
        "print": lambda: print("worker", me, "has", 0.5),
    }


def main() -> None:
    me, seconds, features = 0, ctypes.c_double(), {}
    if path := os.environ.get("FEATURES_LIBRARY"):
        library = ctypes.CDLL(path)
        library.lockclock_region.restype = ctypes.c_void_p
        region = library.lockclock_region(b"shared", ctypes.c_size_t(1 << 20))
        me, seconds = library.lockclock_rank(), ctypes.c_double.from_address(region)
        features = ranks_features(library, region)
    features |= common_features(me)
    if len(sys.argv) == 1 and me == 0:
        print(*features, sep="\n")
    meet, rounds = features.get("barrier", int), 1
    while once := features.get(sys.argv[-1]):
        meet()
        start = time.monotonic()
        for _ in range(rounds):
            once()
        meet()
        if me == 0:
            seconds.value = time.monotonic() - start
        meet()
        if seconds.value > 0.1 and rounds > 1:
            if me == 0:
                print(seconds.value / rounds * 1e6, "us", file=sys.stderr)
            return
        rounds *= 4


main()
