# Going back empties another program's finished file, which the job had only failed to open with `fopen("wx")`

- **Found by** an independent test of `--on-failure restart`.
- **Showed as** the title says. Several copies of a program share shots in the standard C11 way: `fopen(name, "wx")`, and on `EEXIST` take the next. Another copy has claimed `shot-0.txt` and is still computing, so the job's call fails. The other copy finishes and exits with 0. A machine of the job dies before its next checkpoint. - **Seen:** `shot-0.txt` is cut from 8537 bytes to 0. The job then skips that shot again, since the name exists, and exits with 0. Nobody ever computes it, and nothing is said.
- **Cause.** `"wx"` is `O_WRONLY|O_CREAT|O_TRUNC|O_EXCL`. `change_of` in `preload/src/restart/files.rs` tests `O_TRUNC` first and announces `Change::Removal`, so the recorder saves the file and lets it grow, which also turns `check_nothing_is_added` off. Such a call can never cut anything.
- **Fix.** With `O_EXCL` only a creation is announced. A `renameat2` with `RENAME_NOREPLACE` onto a name that is taken fails without being announced.
- **Test.** `nor_is_its_file_that_the_job_had_failed_to_claim` in `tests/tests/restart.rs`.
