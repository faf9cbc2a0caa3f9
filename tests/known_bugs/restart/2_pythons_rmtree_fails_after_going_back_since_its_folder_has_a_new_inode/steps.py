"""Keeps the folders of its last few steps, and removes the older ones."""
import os, shutil, sys

print("started", file=sys.stderr)
step = 0
while not os.path.exists("enough"):
    os.mkdir(f"step{step}")
    if step >= 3:
        shutil.rmtree(f"step{step - 3}")
    step += 1
print("done")
