import os
import sys
import time


def gate(name):
    print("at", name, file=sys.stderr, flush=True)
    while not os.path.exists(name):
        time.sleep(0.01)


try:
    print("first shot", flush=True)
    gate("second")
    print("second shot", flush=True)
finally:
    gate("tidy")
