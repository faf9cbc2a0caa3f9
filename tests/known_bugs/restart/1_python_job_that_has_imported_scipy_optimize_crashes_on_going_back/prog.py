import importlib
import os
import sys
import time

importlib.import_module(sys.argv[1])
print("loaded", file=sys.stderr, flush=True)
while not os.path.exists("go.cue"):
    time.sleep(0.02)
print("RIGHT with", sys.argv[1])
