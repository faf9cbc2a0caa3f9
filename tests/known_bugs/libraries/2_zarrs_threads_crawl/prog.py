"""Writes sixty tiny arrays with zarr, and reads them again."""

import importlib

group = importlib.import_module("zarr").open_group("out.zarr", mode="w")
for shot in range(60):
    group.create_array(f"shot{shot}", shape=8, chunks=4, dtype="f4", compressors=None)[:] = 1
total = sum(group[f"shot{shot}"][:].sum() for shot in range(60))
print("RIGHT" if total == 480 else "WRONG", total)
