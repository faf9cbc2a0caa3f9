"""Prints a line for each step, and only ever appends. After the cue it does one ordinary thing that the argument names."""
import os
import sys
import threading
import time

import numpy as np

model = np.ones(12_000_000)
step = 0

def work_until(cue):
    global step
    while not os.path.exists(cue + ".cue"):
        model[:] += 1
        step += 1
        print("step", step, flush=True)
        time.sleep(0.2)

work_until("go")
if sys.argv[1] == "import":
    pass
elif sys.argv[1] == "thread":
    other = threading.Thread(target=lambda: np.arange(1000.0).sum())
    other.start()
    other.join()
open("done.cue", "w").close()
work_until("end")
print("RIGHT" if model[-1] == step + 1 else "WRONG the model has", model[-1])
