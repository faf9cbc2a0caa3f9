# `sigaction` showed `SA_RESTART` after `siginterrupt` had cleared it

- **Found by** an independent test of signals.
- **Showed as** the flag, in the action that the program read.
- **Cause.** libc's `siginterrupt` changed the kernel's action, and not the runtime's table.
- **Fix.** The runtime has its own, which `signal` heeds.
- **Test.** `siginterrupt_changes_the_action_and_later_ones` in `tests/tests/threads/signals.rs`.
