# Numba

## The problem

LLVM maps memory for writing, fills it, and asks for `PROT_EXEC`. That memory was shared, so the first call stopped the job. Its code also counts references with locked instructions, which only files had traps for.

## Where the code lies

| Option | Verdict |
|---|---|
| Private until it is made executable, and then copied as a library is | Nothing says at `mmap` which blocks are data, and those must be shared. Numba writes to them afterwards |
| Add `PROT_EXEC` to a page at each fault | Behind the back of the page logic, which may be hiding that page |
| Rewrite the IR, as for clang | Exact, but `cache=True` would load unmarked code, and leave code that a native run cannot link |
| **One area of shared memory that can be executed whenever it can be read** | Chosen. Copies, sections and checkpoints need no rule of their own |

Only llvmlite's `mmap` leads there, since the trust rests on what Numba can express. Traps are set in the shared bytes, once.

## Counts of references

A `prange`'s arguments have no counts, but each temporary array has. A contested update takes milliseconds.

| Step | 1,000,000 temporaries in six threads |
|---|---|
| Traps, with a shortcut for blocks that the thread has allocated since it last synchronised | did not end in 60 s |
| Counting no longer counts as synchronising. One contested count had made the next array stale, for ever | did not end in 30 s |
| No trap for the `xchg` by which Numba's runtime sets the first count | 0.38 s; natively 0.05 |

What is left is our `malloc`, in an unoptimised build. To make no count atomic at all was rejected: a typed list or a class is shared by the threads, and a lost update would free it.

## The migration

`examples/numba/kirchhoff.py 192 10000` ran once on 32 quiet cores, as six nodes of four threads with `--link 100us,1200M`, in the quick profile. **No ratio was measured:** the native run was ended at 40 s, and the job at 50 s.
By then the job had spent 12.6 s on imports and compiling, and 35.3 s in its regions, of which it lost 0.3. `benchmarks/python.sh` now has a smaller size.

## Other things

- Every thread loaded LLVM, 179 MB, for two reasons. LLVM opens the program as a global library, and such a load needed its caller. And Numba's pool needs `libdl.so.2`, which had come with LLVM,
  and a load needed the whole load that had brought a file. Mending the first alone gained nothing. Threads still load NumPy, which brings `libstdc++`.
- `workqueue` works, now that `main` is single beside its sleeping threads. TBB is refused, and is last in Numba's order.
