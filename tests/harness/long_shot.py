"""Reads the model that its first argument names, and prints it at the end. Meanwhile it runs the other arguments now and then."""
import subprocess
import sys
import time
from pathlib import Path

model = Path(sys.argv[1]).read_text()
print("at work", file=sys.stderr, flush=True)
while not Path("end").exists():
    if sys.argv[2:]:
        subprocess.run(sys.argv[2:], check=True)
    time.sleep(0.1)
print(model, end="")
