"""Holding a thread within a system call, by ptrace."""
import ctypes
import os
import re
import signal
from collections.abc import Iterable
from pathlib import Path

DETACH, SYSCALL, SEIZE, INTERRUPT, MARK_CALLS, ALL_CHILDREN = 17, 24, 0x4206, 0x4207, 1, 0x40000000
AT_CALL = signal.SIGTRAP | 0x80
# For each call's number, the argument that has the name which it takes away or changes.
UNLINKS, RENAMES, CHMODS, MKDIRS = {87: 0, 263: 1}, {82: 0, 264: 1, 316: 1}, {90: 0, 268: 1}, {83: 0, 258: 1}


def trace(request: int, thread: int, data: int = 0) -> bool:
    return not ctypes.CDLL(None).ptrace(request, thread, None, ctypes.c_void_p(data))


class Hold:
    """Traces the threads that these processes have now. The caller must have no other child that ends meanwhile."""

    def __init__(self, processes: Iterable[int]) -> None:
        threads = [int(it) for pid in processes for it in os.listdir(f"/proc/{pid}/task")]
        self.threads = {it for it in threads if trace(SEIZE, it, MARK_CALLS) and trace(INTERRUPT, it)}
        self.thread, self.process, self.kept = 0, 0, set[int]()

    def name_in_call(self, thread: int, calls: dict[int, int]) -> bytes:
        with open(f"/proc/{thread}/syscall") as text, open(f"/proc/{thread}/mem", "rb", 0) as memory:
            number, *arguments = text.read().split()
            if not number.isdigit() or int(number) not in calls:
                return b""
            return os.pread(memory.fileno(), 4096, int(arguments[calls[int(number)]], 16)).split(b"\0")[0]

    def at_entry(self, calls: dict[int, int], name: str, keeps_process: bool = False) -> None:
        """Runs them until one enters such a call on a name with that end, and lets the others go, or only those of other processes."""
        while not self.thread:
            thread, status = os.waitpid(-1, ALL_CHILDREN)
            stop = status >> 8
            if not os.WIFSTOPPED(status):
                self.threads.remove(thread)
            elif stop == AT_CALL and self.name_in_call(thread, calls).endswith(name.encode()):
                self.thread = thread
            else:
                trace(SYSCALL, thread, 0 if stop == AT_CALL or stop > 0xFF else stop)
        self.process = int(re.findall(r"Tgid:\s*(\d+)", Path(f"/proc/{self.thread}/status").read_text())[0])
        for thread in self.threads - {self.thread}:
            trace(INTERRUPT, thread)
            stop = os.waitpid(thread, ALL_CHILDREN)[1] >> 8
            if keeps_process and os.path.exists(f"/proc/{self.process}/task/{thread}"):
                self.kept.add(thread)
            else:
                trace(DETACH, thread, 0 if stop == AT_CALL or stop > 0xFF else stop)

    def step(self) -> None:
        """Lets the one that is held go on to the end of its call, or to the entry of its next."""
        trace(SYSCALL, self.thread)
        os.waitpid(self.thread, ALL_CHILDREN)

    def release(self) -> None:
        for thread in self.kept | {self.thread}:
            trace(DETACH, thread)

    def reap(self) -> None:
        """To follow the death of its process."""
        os.waitpid(self.thread, ALL_CHILDREN)
