"""Runs a command, and prints its status, the MB that it has printed, and the peak anonymous MB of the largest process and of all together."""
import os
import subprocess
import sys
import time
from pathlib import Path

job = subprocess.Popen(sys.argv[1:], stdout=subprocess.PIPE)
count = subprocess.Popen(["wc", "-c"], stdin=job.stdout, stdout=subprocess.PIPE)
job.stdout.close()
largest = total = 0
while job.poll() is None:
    sizes = []
    for name in filter(str.isdigit, os.listdir("/proc")):  # The process namespace has only this case.
        try:
            sizes += [int(line.split()[1]) >> 10 for line in Path("/proc", name, "status").read_text().splitlines() if line.startswith("RssAnon")]
        except OSError:
            pass
    largest, total = max([largest] + sizes), max(total, sum(sizes))
    time.sleep(0.1)
print(job.returncode, int(count.communicate()[0]) >> 20, largest, total)
