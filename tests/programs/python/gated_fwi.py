"""Runs the example fwi.py, with a gate after its first iteration."""
import runpy

from gate import gate
from tqdm import tqdm

tqdm.write = staticmethod(lambda line: (print(line), gate()))
runpy.run_path("fwi.py", run_name="__main__")
