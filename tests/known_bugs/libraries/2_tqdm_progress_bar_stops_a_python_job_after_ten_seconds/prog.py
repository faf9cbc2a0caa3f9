"""A loop over shots, with a progress bar."""
import io
import sys
import threading
import time

from tqdm import tqdm

if sys.argv[1] == "control":
    tqdm.set_lock(threading.RLock())
for shot in tqdm(range(14), file=io.StringIO()):
    time.sleep(1)
print("RIGHT all shots are done")
