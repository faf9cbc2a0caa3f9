"""A loop over shots, with a progress bar that has no thread of its own."""
import io
import sys
import threading
import time

from tqdm import tqdm

tqdm.monitor_interval = 0
if sys.argv[1] == "control":
    tqdm.set_lock(threading.RLock())
open("started.cue", "w").close()
for shot in tqdm(range(20), file=io.StringIO()):
    time.sleep(1)
    if shot == 12:
        open("late.cue", "w").close()
print("RIGHT all shots are done")
