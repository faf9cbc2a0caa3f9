# Code that a rank gets unseen

**Problem.** Three ranks each added to a count, and it came to less than 3 with status 0. In one job the code lay in memory that a `syscall` instruction had mapped. In the other it was the constructor of an
unknown library that a plugin needed. Reading showed three more ways of the first kind: libc's `syscall`, `pkey_mprotect` and `shmat`.

## System calls

| Option | |
|---|---|
| A seccomp filter | It needs `no_new_privs`, and children inherit it |
| Read the mappings before each publication | A file's read in every unlock, and blind to code that is gone again |
| Trap only instructions whose number is no harmless constant | A jump may land between the two |
| **Trap all in the user's own files** | Chosen. The search for atomics already decodes them. Each such call costs a signal |

The call is then made by a copy of the instruction outside the runtime's own code, where a job that restarts still traps it. A raw `rt_sigprocmask` cannot block the traps' signals.
The first version called libc's `syscall` by its name, which is rebound to the stand-in that had called it, and overflowed the stack.

## Constructors

| Option | |
|---|---|
| Refuse every unknown library that has one | It strikes what HDF5 and netCDF need and never call |
| Withhold them | Another answer than the native one, in silence |
| A trap in `_dl_debug_state` | Debuggers use that place, and it does not show who uses a region |
| **Close the regions during `dlopen`** | Chosen. The first use faults and closes the gates, so a marked constructor may use a region once the unknown ones have run |

Protections are the whole process's, so other threads wait. They go on whenever the loading thread is inside the runtime, since it may be waiting for their turn there. A constructor may also join one of them,
so the wait ends after 10 s, and then any unknown file among the new ones stops the job.

The gate that opens for a destructor, because the loader has called it, opened for constructors too, and stayed open. It now does so only while the regions are closed.
