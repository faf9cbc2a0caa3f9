# After a thread has closed the standard input, `freopen` of its own `FILE`, or a wide stream that it opens, stops the job

- **Found by** an independent test of files and standard streams.
- **Showed as** the title says. A thread calls `close(0)`, and then `freopen` on a stream that it has opened, or `fopen` with `ccs=` and `fputws`. The job stops, and blames "another thread's" file. The control leaves out the `close`.
- **Cause.** Once `vacancies::first` finds a closed standard descriptor, `forward::opener_for` and `open_by_descriptors_name` open the thread's next file in `main`'s process. That makes its stream foreign, and `fdopen` drops `ccs=`.
- **Fix.** `freopen` fills no vacancy, and `fopen` fills that of the input only with a plain stream for reading.
- **Test.** `a_thread_may_close_and_redirect_the_standard_streams` in `tests/tests/threads/endings.rs`.
