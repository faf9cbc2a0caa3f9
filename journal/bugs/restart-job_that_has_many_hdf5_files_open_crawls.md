# A job that has many HDF5 files open crawls

- **Found by** an independent test of files.
- **Showed as** 27 ms for each write, with 300 locked files open.
- **Cause.** Each write under a lock read all the process's locks from `/proc`, and logged them all.
- **Fix.** Each guard is logged once in an interval. The locks are read again after a request for one, and otherwise for at most a tenth of the time.
- **Test.** `revival::shared_files::the_log_does_not_name_every_lock_at_every_write`.
