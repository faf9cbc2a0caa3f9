# The script of a first machine that gave up overwrote an inherited file

- **Found by** an independent test of jobs' scripts.
- **Showed as** a table in which the script's last line lay on a shot that `main` had written on another machine.
- **Cause.** A command that leaves before the job's end never hears the last offsets.
- **Fix.** It moves a descriptor that can only write to its file's end, if that stood there when the job first used it (`launch/restart/extended.rs`). At first any writable one counted, and an independent test showed a script skip the rest of a queue that it had opened by `<>`. The privileged `restart/3_interrupted_command_makes_its_script_skip_the_rest_of_a_queue` guards that. It waits at most 2 s for the file system, from which it may be cut off too. A file that the job first uses elsewhere is left, with a case. If `main` is still writing, it overwrites the script's line, as it did before.
- **Test.** `a_first_machine_that_leaves_the_job_has_its_script_go_on_at_the_end_of_a_table` in `tests/tests/revival/inherited_offsets.rs`.
