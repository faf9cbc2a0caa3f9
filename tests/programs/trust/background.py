"""background.py idle|marked|unknown: main calls unknown code beside a thread of the interpreter's, which has run such code."""

import ctypes
import sys
import threading

libraries = {"unknown": ctypes.CDLL("./libloaded.so"), "marked": ctypes.CDLL("./libmarked.so")}
has_begun, is_done = threading.Event(), threading.Event()


def monitor():
    if sys.argv[1] in libraries:
        libraries[sys.argv[1]].twice(1)
    has_begun.set()
    is_done.wait()


thread = threading.Thread(target=monitor)
thread.start()
assert libraries["unknown"].twice(1) == 2
has_begun.wait()
assert libraries["unknown"].twice(21) == 42
is_done.set()
thread.join()
print("done")
