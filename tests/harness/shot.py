import sys
import time
from pathlib import Path

model = Path(sys.argv[1]).read_text()
Path("snapshot").write_bytes(b"wave" * 250_000)
print("at end", file=sys.stderr, flush=True)
while not Path("end").exists():
    time.sleep(0.01)
print(model, end="")
