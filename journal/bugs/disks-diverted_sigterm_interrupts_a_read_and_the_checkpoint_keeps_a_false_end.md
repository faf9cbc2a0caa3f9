# The SIGTERM that is kept from the program still interrupts its `read`, and the last checkpoint keeps that as the end of its input

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** the title says. The program installs a SIGTERM handler by `sigaction` without `SA_RESTART`, which is the usual way, and waits for piped input. Every process of the job gets SIGTERM. The input stays open. - **Seen:** `scanf` fails with `EINTR`, though no handler has run and the program's flag is clear, so the program takes that for the end. The resumed job prints "50 traces, sum 1275" for "100 traces, sum 5050", and exits with 0. A rank is the same. `sleep`, `poll`, `select`, `pause` and `sem_wait` were right.
- **Cause.** `relay` in `lockclock/src/runtime/signals.rs` returns when `divert` has taken the signal, but the kernel's action has the program's flags, so the call is not made again. Only sleeps go through `outlast_pauses`. By the code, `waitpid`, a `write` to a pipe and `flock` are cut short too, and `SA_RESETHAND` takes the handler away.
- **Fix.** The kernel's action for SIGTERM always has `SA_RESTART`. If the signal is the program's after all, and its own action lacks that, the relay makes the call fail with `EINTR`.
- **Test.** `a_sigterm_that_is_kept_from_the_program_interrupts_no_read` and `but_its_own_sigterm_does` in `tests/tests/disk/checkpoints.rs`.
