# `std::atomic::wait` on a region aborts the rank with "Bad address"

- **Found by** an independent test of ranks' atomics.
- **Showed as** the title says. Ranks that waited for a flag by C++20's `wait` died of an uncaught `std::system_error`.
- **Cause.** A rank's `syscall(SYS_futex)` went to the kernel, which gives `EFAULT` for a page that is absent.
- **Fix.** Ranks have a stand-in for `syscall`, in which a futex in a region is polled every millisecond.
- **Test.** `a_futex_in_a_region_may_be_awaited` in `tests/tests/ranks.rs`.
