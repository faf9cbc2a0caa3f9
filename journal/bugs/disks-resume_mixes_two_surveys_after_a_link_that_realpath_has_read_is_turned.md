# `--resume` mixes two surveys after a link that `realpath` has read is turned

- **Found by** a model that checked clients' records.
- **Showed as** wrong answer: see the case for its trigger.
- **Cause.** A link was a premise only within the name by which an input was opened.
- **Fix.** Each link that the program has followed or read is a premise, unless it is turned while the job runs.
- **Test.** `tests/privileged/disks/2_resume_mixes_two_surveys_after_a_link_that_realpath_has_read_is_turned`.
