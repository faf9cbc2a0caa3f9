# A rank that was killed behind a script counted as finished

- **Found by** an independent test of ranks.
- **Showed as** a partial result and status 0.
- **Cause.** The node went by its own child's status.
- **Fix.** The process that takes up the line names itself. If it is not the node's child, and ends without leaving the job or saying that it is about to, the rank has died.
  The node looks at it once a second, and kills a script that runs on. In another PID namespace it must wait for the script's end.
- **Test.** `a_rank_that_is_killed_behind_a_script_has_died`, `a_dead_ranks_locks_are_freed_though_its_script_runs_on` and `a_script_may_run_on_after_its_rank_has_left` in `tests/tests/ranks.rs`.
