"""The smallest use of Numba."""
from numba import njit


@njit
def triangle(count):
    total = 0
    for step in range(count):
        total += step
    return total

print("RIGHT 4950" if triangle(100) == 4950 else "WRONG")
