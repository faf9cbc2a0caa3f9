"""Begins as many scripts for clusters do, by limiting the threads of NumPy's BLAS."""
import os
import sys

if sys.argv[1] != "control":
    os.environ["OPENBLAS_NUM_THREADS"] = "4"
import numpy as np

ones = np.ones((400, 400))
print("RIGHT the product" if (ones @ ones).sum() == 400**3 else "WRONG product")
