# Only its own machine's command waited for a rank's script, and gave its status

- **Found by** an independent test of the command.
- **Showed as** a loop in a Slurm step whose next job could not form, and as a `--report` with status 0 for a step that had failed.
- **Cause.** A node told only its own launcher of its scripts.
- **Fix.** Where launchers are apart, nodes tell each other too ([1190](../1190-jobs-that-follow-each-other.md)). All stay for the last script, and give the status of the lowest rank's that has failed.
- **Test.** `every_machine_waits_for_a_ranks_script_and_exits_as_that_did` in `tests/tests/command/hosts.rs`.
