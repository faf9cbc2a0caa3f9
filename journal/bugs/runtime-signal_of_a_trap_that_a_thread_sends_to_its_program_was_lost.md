# A `SIGSEGV`, `SIGBUS` or `SIGSYS` that a thread sent to its program missed its handler

- **Found by** an independent test of threads programs. Only that of `SIGSYS` was in a release.
- **Showed as** a hang, or status 139 under `restart`.
- **Cause.** The first two were made pending in `main`'s process, where no thread blocks them, so that a deputy could take them. The handler of trapped calls dropped every `SIGSYS` that was no trap.
- **Fix.** The sender keeps all three, and a `SIGSYS` that the process has sent to the program's thread is passed on to the program.
- **Test.** `the_signal_of_a_trap_reaches_its_handler_if_a_thread_sends_it_to_the_program` in `tests/tests/threads/signals.rs`.
