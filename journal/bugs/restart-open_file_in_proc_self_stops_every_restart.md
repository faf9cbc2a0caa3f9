# A program that has a file of `/proc/self` open at a checkpoint does not survive a machine's death

- **Found by** an independent test of `restart`.
- **Showed as** the title says. The job ended with 70: "/proc/90/statm: No such file or directory".
- **Cause.** `Descriptors::capture` in crates/preload/src/process/checkpoint/descriptors.rs keeps the path that the kernel gives, which has the old process's number.
- **Fix.** Such a path is kept with `/proc/self` or `/proc/thread-self` in the place of the numbers.
- **Test.** `a_streams_flags_and_a_file_of_the_processs_own_come_back` in `tests/tests/revival.rs`.
