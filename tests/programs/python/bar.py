"""tqdm's monitoring thread takes a lock of multiprocessing's before and after the gate."""
import threading

from gate import gate
from tqdm import TMonitor, tqdm

has_looked = threading.Event()
TMonitor.get_instances = lambda _: has_looked.set() or []
tqdm.monitor_interval = 0.5
for shot in tqdm(range(2)):
    has_looked.clear()
    has_looked.wait()
    if shot == 0:
        gate()
print("right")
