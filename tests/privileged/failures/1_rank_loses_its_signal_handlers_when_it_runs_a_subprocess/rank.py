"""A rank that has handlers for its alarm and for SIGTERM, and runs a command."""
import ctypes, os, signal, subprocess, sys, time

ctypes.CDLL(sys.argv[1]).lockclock_region(b"r", ctypes.c_size_t(4096))
handled = []
for number in (signal.SIGALRM, signal.SIGTERM):
    signal.signal(number, lambda number, _: handled.append(signal.Signals(number).name))
# Python uses vfork, unless it has a function to call in the child.
subprocess.run(["true"], check=True, preexec_fn=(lambda: None) if sys.argv[2] == "fork" else None)
signal.alarm(1)
time.sleep(1.5)
os.kill(os.getpid(), signal.SIGTERM)
time.sleep(0.5)
print("handled:", handled)
