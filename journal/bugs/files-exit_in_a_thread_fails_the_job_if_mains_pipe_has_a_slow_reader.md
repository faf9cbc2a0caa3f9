# `exit` in a thread fails the job if the reader of `main`'s pipe is slow

- **Found by** an independent test of the program's end.
- **Showed as** the title says. `main` has a `popen` stream with unflushed bytes, whose pipe is full and stays so for 16 s. Another thread calls `exit(0)`. - **Seen:** status 70, "main ... went down with its node as the program ended", though nothing went down, and the command leaves no result. Natively `exit` waits, and gives 0.
- **Cause.** `obey` in `process/ending/halt.rs` leaves pipes until the job has ended, and the launcher then gives that flush only a few seconds.
- **Fix.** Before its last flush a process makes each pipe or socket larger by what it has buffered, so the flush need not wait. To wait instead could hang, since the reader may be waiting for a thread that has halted. Where the kernel refuses the room, the job still fails with the reason.
- **Test.** `exit_in_a_thread_loses_nothing_to_the_slow_reader_of_mains_pipe` in `tests/tests/threads/endings.rs`.
