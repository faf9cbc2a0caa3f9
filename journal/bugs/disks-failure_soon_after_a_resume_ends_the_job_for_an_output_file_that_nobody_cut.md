# A failure soon after `--resume` ended the job, for an output file that nobody had cut

- **Found by** an independent test of `--data`.
- **Showed as** status 70 and "has been emptied or cut", when a node died after the resumed job had shown what its checkpoint had kept. It was a regression.
- **Cause.** Each return to that checkpoint compared the file's length at the command's start with all that had been shown by now.
- **Fix.** A warden checks the file until that has once passed, and not at all if the job has run without it. The record of the file is compared with the count from then.
- **Test.** `output_file::and_a_node_may_die_before_the_next_checkpoint`.
