"""Usage: squat.py COUNT. As another user, listens under names like those of the job's sockets on this machine, and never accepts."""
import os
import re
import socket
import sys
import time
from pathlib import Path

os.setuid(65534)
kept = []
for start in set(re.findall(r"@(lockclock-(?:steering|attaching)/\d+/\w+/)", Path("/proc/net/unix").read_text())):
    for number in range(int(sys.argv[1])):
        name, listener, filler = f"\0{start}{number:016x}", socket.socket(socket.AF_UNIX), socket.socket(socket.AF_UNIX)
        listener.bind(name)
        listener.listen(0)
        filler.connect(name)
        kept += [listener, filler]
print("ready", flush=True)
time.sleep(170)
