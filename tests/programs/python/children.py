"""Python code runs in a child before its `exec`, in `main` and in a thread."""
import os
import subprocess
import threading


def run():
    print(subprocess.run(["sh", "-c", "umask"], preexec_fn=lambda: os.umask(0o27), capture_output=True).stdout)


run()
thread = threading.Thread(target=run)
thread.start()
thread.join()
