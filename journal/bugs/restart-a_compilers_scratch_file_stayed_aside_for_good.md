# A compiler's scratch file stayed aside for good

- **Found by** the storm with Devito, in one run under load.
- **Showed as** a folder `.lockclock-aside-*` among the results, with a file of `gcc`'s.
- **Cause.** Its name differs in each run, so its bytes were never made again.
- **Fix.** What lay in `TMPDIR` goes back there at the job's end ([2852](../2852-a-renamed-log-and-a-touched-input.md)).
- **Test.** `watched_children::a_scratch_file_of_a_child_that_is_cut_short_is_left_as_a_crash_leaves_it` in `tests/tests/revival`.
