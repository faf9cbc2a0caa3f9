# Under `restart`, a `std::latch` in a region hung the ranks

- **Found by** an independent test of ordinary programs.
- **Showed as** a job that never ended, with no fault.
- **Cause.** Such a rank's system calls are trapped and not wrapped, and the trap gave a futex in a region to the kernel, where no other rank's wake reaches it.
- **Fix.** The trap polls it, as the wrapper does.
- **Test.** `ranks_that_wait_on_a_futex_in_a_region_are_saved_and_woken` in `tests/tests/revival.rs`.
