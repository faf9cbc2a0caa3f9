# Fortran's `OPEN` ignored its own thread's `CHDIR`

- **Found by** an independent test of Fortran.
- **Showed as** shots that read and replaced the parent folder's files.
- **Cause.** A deputy in `main`'s process opens the file, and `main` had yet to follow the change.
- **Fix.** The deputy has a directory and a mask of its own, which its caller keeps up to date. `OPEN` and `INQUIRE` take one more round trip. Where `unshare` is forbidden, a difference stops the job.
- **Test.** `fortran_statements_name_files_from_their_own_threads_directory` in `tests/tests/openmp.rs`.
