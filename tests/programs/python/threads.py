"""Python's own threads, with a lock, a queue, modules that are imported meanwhile, and a child process."""
import queue
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

lock, total, results = threading.Lock(), 0, queue.Queue()


def count(number):
    global total
    import decimal
    import zlib

    for _ in range(20):
        with lock:
            total += number
    results.put(zlib.crc32(bytes(number)) + decimal.Decimal(1) / 8)


threads = [threading.Thread(target=count, args=(number,)) for number in range(4)]
for thread in threads:
    thread.start()
print(sorted(results.get() for _ in threads))
for thread in threads:
    thread.join()
with ThreadPoolExecutor(3) as pool:
    print(total, list(pool.map(lambda n: sum(range(n)), range(0, 60000, 10000))))
import ctypes

print(ctypes.CDLL(None).abs(-7))
print(subprocess.run(["echo", "a child"], capture_output=True, text=True).stdout, end="")
