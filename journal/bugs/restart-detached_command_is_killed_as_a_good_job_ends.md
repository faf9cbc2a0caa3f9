# Under `restart`, a detached command that the program leaves behind is killed as the job ends with 0

- **Found by** an independent test of `--on-failure restart`.
- **Showed as** the title says. Plain use, with no fault. The program leaves the archiving of its result to `nohup COMMAND > file 2> log &`, and exits with 0. - **Seen:** the command is killed half way, the archive is cut short, and the job gives 0 without a word.
- **Cause.** The warden spares the child, but waits only for those that hold the job's output. The child then passes to the head, which adopts orphans, and `head::run` in `cli/src/launch/restart/head.rs` calls `end_all_that_can_die` whatever the outcome. This is the other side of the known wait for a child that does hold the output.
- **Fix.** A warden's last message names the children that it leaves, and the head spares those.
- **Test.** `a_child_that_has_closed_the_output_runs_on_too` in `tests/tests/command/remote.rs`.
