# A signal that `main` had not blocked went to another thread

- **Found by** `a_thread_that_has_jumped_out_of_a_join_is_still_saved`, once, on a loaded machine. With the job's processes stopped now and then, its program failed in 5 of 44 runs.
- **Showed as** "thread 1 did not stand still in time" for good, or a segmentation fault. The other thread had run the handler of `main`'s alarm, and jumped onto `main`'s stack.
- **Cause.** Any handled signal that was pending in `main`'s process at two looks, 100 ms apart, was taken for one that the program had blocked, and was offered round. But a checkpoint's pause
  blocks every signal, so does the handler of interrupts, and a thread may simply not get a core. Linux leaves such a signal to `main`. A thread that started late also took it, as it set its first mask.
- **Fix.** It is offered or handed over only if the program has blocked it in `main`. A mask of the runtime's is known by a signal that no program can block, and the program's last mask then counts. The handler of interrupts
  tells which mask it has interrupted. The first attempt changed nothing, since the runtime's own use of libc's `sigprocmask` within a pause was noted as the program's.
- **Test.** `a_signal_that_comes_in_mains_pause_goes_to_no_other_thread` in `tests/tests/revival/pauses.rs`. The stopped runs then failed in 0 of 193. Only they show the late start, since on Linux
  too a thread that unblocks a signal may get there before `main`, if seldom.
