# A job took no more checkpoints once a thread had named a file on another's machine

- **Found by** the restart tests, one of which waited in vain for a checkpoint.
- **Showed as** "a checkpoint is put off, since the main thread has changed its root, its privileges or its namespaces".
- **Cause.** A deputy takes a working directory of its own by `unshare`, through libc. That was taken for the program's.
- **Fix.** It makes that call itself, unwatched.
- **Test.** `a_job_goes_on_from_its_checkpoints_though_mains_machine_dies_twice`, which showed it only in some runs.
