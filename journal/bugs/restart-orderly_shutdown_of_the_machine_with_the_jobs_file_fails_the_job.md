# The orderly shutdown of the machine that has the job's file failed the job

- **Found by** an independent test of stopping with `--data`.
- **Showed as** status 70 and no word of `--resume`, where SIGTERM had once given 143.
- **Cause.** The machine was let go, and only the next incarnation found that nobody else had its files.
- **Fix.** The members remember that machines have left in good order. If the checks for going back then fail, which change nothing, the job stops with 143, says why, and can be resumed.
  To ask beforehand whose disks the files are on would have stopped jobs whose shared file system is of an unknown kind: only the survey finds that out.
- **Cost.** One more order, and a field in each report. The stop comes a failure timeout later than it once did.
- **Test.** `tests/privileged/restart/3_orderly_shutdown_of_the_machine_with_the_jobs_file_now_fails_the_job`, which now resumes the job too.
