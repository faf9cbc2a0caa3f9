"""Starts no thread of Python's. A kernel's OpenMP threads call back, as for a progress bar."""
import ctypes
import sys

SHOTS = 8
done, misfit = [], {}

@ctypes.CFUNCTYPE(None, ctypes.c_int)
def report(shot):
    misfit[shot] = shot * 1.5
    done.append(shot)

ctypes.CDLL("./kernel.so").each_shot(1 if sys.argv[1] == "control" else 4, SHOTS, report)
is_right = sorted(done) == list(range(SHOTS)) and misfit == {shot: shot * 1.5 for shot in range(SHOTS)}
print("RIGHT every shot has reported" if is_right else f"WRONG {done} {misfit}")
