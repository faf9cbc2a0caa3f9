# A mutex did not hand over `chdir`, `setenv`, `umask` or a child

- **Found by** an independent test of threads programs.
- **Showed as** every step's result written over one file.
- **Cause.** Changes are posted under a lock of the runtime's, which a mutex that does not publish does not pass on, and others only glance at them.
- **Fix.** `Record::announce` publishes such a change at once. That costs a publication for each, unless every mutex publishes anyway.
- **Test.** `a_plain_mutex_hands_over_what_its_holder_has_set_for_the_process` in `tests/tests/threads.rs`.
