import os
import sys
import time

shot = 0
while not os.path.exists("end"):
    shot += 1
    print("shot", shot, flush=True)
    inputs = [name for name in os.listdir(".") if os.path.isfile(name) and name.endswith(".sgy")]
    print("at shot", shot, file=sys.stderr, flush=True)
    time.sleep(0.05)
