# A rank's `sysinfo`, `sched_getaffinity` and `getdents64` fail with `EFAULT` on good memory of a region

- **Found by** an independent test of ranks.
- **Showed as** the title says. A rank gives untouched pages of a region to those calls. The control gives memory from `malloc`.
- **Cause.** Ranks had only the commonest of libc's functions wrapped, and the kernel's own touch of an absent page does not fault to the runtime.
- **Fix.** A rank in C is rebound to stand-ins for `syscall` and about 80 more of libc's functions, which stage a region's bytes as a threads program's trap does. To trap all of a rank's calls would have put every rank at risk for a few.
- **Test.** `rarer_calls_reach_a_region` in `tests/tests/ranks.rs`.
