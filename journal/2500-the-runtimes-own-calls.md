# The runtime's own calls

Every test had run on one new kernel and one libc. On Linux 6.1 release 0.4.0 lost data with status 0: rustix opened `/proc/self/auxv` at its first reading of a clock, and its `close`, made by libc,
was carried to `main` as the program's. Whose a call is was decided only by a flag of the thread's, which each caller had to set, and no crate knows of it. Two more bugs had the same shape.

## Files

| Option | Verdict |
|---|---|
| rustix's feature `use-libc-auxv`, and a reading of the clock at the start | Kept, and it ends the case. It does nothing for the next crate |
| Wrap only `close`, for a number that is open here and is another worker's | Built in `9a8610aa`, and replaced. In `main` the runtime's calls still passed for the program's |
| Raw system calls for all of the runtime | The standard library calls libc by name, and a buffer on a shared stack needs the handler's staging |
| **Bind the library's own imports for files to wrappers that go inside** (`base/own_calls.rs`) | Chosen. Four calls that are made in the program's place say so |

With a raw `open` and a dropped `OwnedFd` planted in the stand-in for `time`, one of `main`'s 40 files is closed without the wrappers, and none with them.
A build that logged each call which the wrappers had to take inside found two places in the tests of threads: `posix_spawnp`'s search of `PATH`, and `madvise` on a mapped file.

A trap: with link-time optimisation, which the tests' profile lacks, a stand-in that is defined in the library is inlined into the standard library's code, and no slot is left to bind. A trial with a small crate showed that,
and that `#[inline(never)]` keeps the slot. So the stand-ins have it.

## Clocks

The vDSO makes a system call if the clock source is HPET, and always once a process has gone on under another kernel. The handler then gave up a kept atomic, which read a clock, which entered the handler, until the stack was full.
A guard against that one recursion would have left the others. Now a reading that stands for the vDSO's is made at the top of the handler, and does nothing else.

## glibc 2.34 and 2.35

There `pthread_create` reads `__libc_single_threaded` by way of its table, and so reads the executable's copy, which is in shared memory. libc's slot now points to its own byte.
The copy is cleared at the same moment. Otherwise it would stay 1 for ever, and `shared_ptr` would count without atomics.

There `dlsym(RTLD_NEXT)` also finds the oldest version of a function. Two such had been given their versions, and `realpath` with a null buffer failed. `interpose/successors.rs` now lists all 31 of which 2.34 has two,
as read from its symbols. Trying every version by `dlvsym` would need no list, but each failure allocates, and some look-ups are made for the allocator.

## What ran where

| System | What ran | Found |
|---|---|---|
| Linux 6.1 under QEMU | `tests/kernels/run`: each mode, with kills, and one restart with HPET as the clock. A few tests of the suite, at one or two minutes each | Nothing. 0.4.0 ends there with "traces: Bad file descriptor" |
| Linux 5.10 under QEMU | `doctor`, a threads program and ranks | Ranks write the native image. The threads program stops with the reason |
| glibc 2.34 and the filter, together | The 490 tests of threads, the 41 of OpenMP, and a part of those of `restart` | Three met the oldest `realpath`. Six need a function of 2.35, and two cannot find that libc's converters, natively too |

A filter finds only the differences that somebody has thought of, so a real kernel is booted too. Debian's mirror has no kernel between 5.10 and 6.1, since Debian 11's backports are gone from it.
Under QEMU without KVM, encryption makes 4 MB/s. Checkpoints a second apart then starve the job, and so does replicating the wavefields under `continue`. The test asks for 8 s, and marks them as scratch.
