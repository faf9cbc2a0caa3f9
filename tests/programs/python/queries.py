"""Does what packages do when they are imported. Its argument may add a child that does harm."""
import contextlib
import multiprocessing
import platform
import subprocess
import sys

from gate import gate

platform.processor()
multiprocessing.RLock()
with contextlib.suppress(OSError):
    subprocess.run(["no-such-program"], check=False)
with open("log", "a") as log:
    subprocess.run(["cc", "--version"], stdout=log if sys.argv[1] == "prints" else subprocess.PIPE, check=True)
if sys.argv[1] == "touches":
    subprocess.run(["touch", "log"], stdout=subprocess.PIPE, check=True)
if sys.argv[1] == "prepares":
    subprocess.run(["uname"], stdout=subprocess.PIPE, preexec_fn=lambda: open("new", "w").close(), check=True)
gate()
print("right")
