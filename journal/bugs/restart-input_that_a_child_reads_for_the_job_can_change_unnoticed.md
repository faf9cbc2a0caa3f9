# An input that a child reads for the job can change unnoticed

- **Found by** an independent test of going back.
- **Showed as** the next job's answer, with status 0, under `--rerun-children`.
- **Cause.** A child's calls are not seen.
- **Fix.** In part. A file that its arguments name, and that it leaves as it was, is logged as an input. What it opens by itself is still a known bug.
- **Test.** `revival::childrens_inputs::one_that_a_command_has_named_must_be_the_same`.
