# Detours in other files' locks

## The problem

A rank rebinds the names by which its files call locks. Two kinds of call have no name left to rebind, and both lost updates in silence: a pointer that `ctypes` took before the runtime was loaded, and
the calls of an OpenMP runtime that is loaded afterwards. The only guard was a look at the instruction of each fault, and an open page takes none.

## The options

| Option | What came of it |
|---|---|
| Rebinding OpenMP's locks by name, whoever defines them | Not built. Private locks would go to the system's libgomp, which a wheel's user may lack, and whose nestable lock is twice as large as LLVM's |
| Preloading the runtime into every rank | Not built. It would be in each program of a rank's script too |
| Replacing the pointers in the heap | Not built. It takes as long as the heap is large, and changes words that may be data |
| A trap at each function's entry | Not built. Every private lock would take microseconds, and the loader takes its own with signals blocked |
| **A jump at the entry, to a stub that tests the address** | Chosen. A private lock costs three jumps and two comparisons more |

The jump has five bytes, and replaces up to three instructions. A thread may be between two of them as it is written. Stopping all threads by a signal would cut their sleeps short. So the stubs are
mapped at a distance such as `0xF4F4F4F4`, each of whose bytes traps, and the handler moves such a thread to the copy. There are fifteen such distances, up to 1.9 GB away.

## What remains

If all fifteen places are taken, another is used, and a thread that is between those instructions just then would crash. A function that is shorter than the jump, or begins with a call, gets no detour. Nor does any where code cannot be changed.
For those the look at each fault stays. Calls of libc's functions stop the rank, and are not served: ours hand some objects in a region on to libc, such as those that are being set up.
