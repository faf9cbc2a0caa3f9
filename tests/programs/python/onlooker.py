"""Lists its own folder and writes there, before a gate and after it."""

import glob
import os
import sys
import time


def describe(name):
    print(sorted(glob.glob("*.shot")), os.path.exists("override") and os.path.getsize("override"))
    with open(name, "w"):
        pass


describe("own.shot")
print("at one", file=sys.stderr)
while not os.path.exists("one"):
    time.sleep(0.01)
describe("last")
