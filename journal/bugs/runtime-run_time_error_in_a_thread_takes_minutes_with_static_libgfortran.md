# With `-static-libgfortran`, a run-time error in a thread took minutes to end the job

- **Cause.** The backtrace reads all debugging information, with an allocator whose lock is then a shared atomic: 5,800 sections in 12 s, by `--profile`. With `--trust all` it still took 13 s.
- **Fix.** Such an executable gets `GFORTRAN_ERROR_BACKTRACE=0` by default. The message, its line and the status stay, but the backtrace goes in serial phases too. That of a crash does not heed the variable.
- **Test.** `an_error_stop_in_a_thread_ends_the_job_though_libgfortran_is_linked_in` in `tests/tests/openmp.rs`.
