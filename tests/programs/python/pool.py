"""A ThreadPool, whose locks are named semaphores that have been unlinked, as tqdm's is."""
from multiprocessing import Lock
from multiprocessing.pool import ThreadPool

lock, total = Lock(), 0


def add(number):
    global total
    with lock:
        total += number
    return -number


with ThreadPool(2) as pool:
    print(pool.map(add, [1, 2, 3]))
    with lock:
        print(pool.apply(lock.acquire, [False]))
    print(pool.map(add, [4, 5]), total)
