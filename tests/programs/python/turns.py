"""Threads that work alone in turn, while the others wait for a lock, a queue or a time, and a handler runs now and then."""
import os
import queue
import signal
import threading
import time

tasks, results, log, ticks = queue.Queue(), queue.Queue(), [], []


def work(name):
    for step in range(3000):
        os.stat(".")
        log.append((name, step))


def serve():
    for name in iter(tasks.get, None):
        os.kill(os.getpid(), signal.SIGUSR1)
        work(name)
        results.put(name)


def tick():
    for _ in range(5):
        time.sleep(0.1)
        ticks.append(len(log))


signal.signal(signal.SIGUSR1, lambda *_: None)
threads = [threading.Thread(target=routine) for routine in (serve, serve, tick)]
for thread in threads:
    thread.start()
for name in range(4):
    tasks.put(name)
    assert results.get() == name
    work(name)
for _ in range(2):
    tasks.put(None)
for thread in threads:
    thread.join()
assert log == [(name, step) for name in range(4) for _ in range(2) for step in range(3000)]
assert len(ticks) == 5 and ticks == sorted(ticks)
print("in order")
