# A rank's script was killed ten seconds after the last rank had ended, and the job gave 0

- **Found by** an independent test of the command.
- **Showed as** results that `./program && copy` had not copied, with status 0 and no word. A script's own failure after its program gave 0 too.
- **Cause.** The job ends when its last rank has left. The node then gave its children ten seconds, and the launcher had a patience of its own.
- **Fix.** If the job has ended well, a node stays for as long as such a script runs, and tells its launcher so every second. A script that fails or has to be killed is named, and gives the command its status.
  It adds two notices between a node and its launcher, which are always of one build.
- **Test.** `a_script_may_run_on_for_longer_than_any_patience_of_the_jobs` and `a_scripts_failure_after_its_rank_has_left_is_the_jobs` in `tests/tests/ranks.rs`.
