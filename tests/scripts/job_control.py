"""Runs a command at a terminal as a shell would. Once it has made "ready" it gets Ctrl-Z, `bg` and a file called "go"."""
import fcntl
import os
import signal
import subprocess
import sys
import termios
import time


def to_foreground():
    os.setpgid(0, 0)
    os.tcsetpgrp(0, os.getpid())
    signal.signal(signal.SIGTTOU, signal.SIG_DFL)


if shell := os.fork():
    sys.exit(os.waitstatus_to_exitcode(os.waitpid(shell, 0)[1]))
keyboard, terminal = os.openpty()
os.setsid()
fcntl.ioctl(terminal, termios.TIOCSCTTY, 0)
signal.signal(signal.SIGTTOU, signal.SIG_IGN)
job = subprocess.Popen(sys.argv[1:], stdin=terminal, preexec_fn=to_foreground)
while not os.path.exists("ready"):
    time.sleep(0.02)
os.write(keyboard, b"\x1a")
os.waitpid(job.pid, os.WUNTRACED)
os.tcsetpgrp(terminal, os.getpgrp())
os.killpg(job.pid, signal.SIGCONT)
open("go", "w").close()
status = os.waitpid(job.pid, os.WUNTRACED)[1]
if os.WIFSTOPPED(status):
    os.killpg(job.pid, signal.SIGKILL)
    sys.exit(f"it was stopped again, by signal {os.WSTOPSIG(status)}")
sys.exit(os.waitstatus_to_exitcode(status))
