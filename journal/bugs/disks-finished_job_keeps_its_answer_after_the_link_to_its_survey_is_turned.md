# A finished job keeps its answer after the link to its survey is turned

- **Found by** a model that checked clients' records.
- **Showed as** wrong answer: see the case for its trigger.
- **Cause.** A link was a premise only within the name by which an input was opened.
- **Fix.** Each link that any call has followed or read is a premise of a finished job, with its text.
- **Test.** `tests/privileged/disks/2_finished_job_keeps_its_answer_after_the_link_to_its_survey_is_turned`.
