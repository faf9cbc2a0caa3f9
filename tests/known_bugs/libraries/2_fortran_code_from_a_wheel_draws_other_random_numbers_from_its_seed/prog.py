"""Prints the first number that a library draws from its seed."""

import ctypes
import importlib
import sys

importlib.import_module("numpy")
noise = ctypes.CDLL(sys.argv[1]).noise
noise.restype = ctypes.c_double
print(noise())
