"""Sends a process a signal just as its program's thread has blocked that, which it does to pause."""

import os
import signal
import sys

process, number = int(sys.argv[1]), signal.Signals[sys.argv[2]]
tasks = f"/proc/{process}/task"


def takes(status):
    return not int(os.pread(status, 8192, 0).split(b"SigBlk:")[1].split()[0], 16) >> (number - 1) & 1


threads = [os.open(f"{tasks}/{task}/status", os.O_RDONLY) for task in os.listdir(tasks)]
while not (takers := list(filter(takes, threads))):
    pass
while takes(takers[0]):
    pass
os.kill(process, number)
