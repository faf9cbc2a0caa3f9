# A rank's script died with its node, and the job gave 0

- **Found by** an independent test of the command.
- **Showed as** a missing result of `./program && copy`, without a word.
- **Cause.** Only a living node reported a script's failure.
- **Fix.** A node names the scripts that run on, every second and at the job's end. One that is not then heard to end has failed, and the status is 70.
- **Test.** `a_script_that_dies_with_its_node_fails_the_job` in `tests/tests/ranks.rs`.
