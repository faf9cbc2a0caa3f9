"""A ThreadPool, whose locks are unlinked semaphores, and one of whose threads waits on main's pipe."""
from multiprocessing import Lock
from multiprocessing.pool import ThreadPool

from gate import gate

lock, total = Lock(), 0


def add(number):
    global total
    with lock:
        total += number
    return -number


with ThreadPool(2) as pool:
    assert pool.map(add, [1, 2, 3]) == [-1, -2, -3]
    with lock:
        gate()
        assert not pool.apply(lock.acquire, [False])
    assert pool.map(add, [4, 5]) == [-4, -5]
assert total == 15
print("right")
