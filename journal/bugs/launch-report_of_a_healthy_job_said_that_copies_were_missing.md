# The report of a healthy job said that copies were missing

- **Found by** an independent test of the operator's tools.
- **Showed as** `under_replicated` 132, and no node `responding`.
- **Cause.** A node that has seen the job end is no member any more, and so is in touch with no voter.
- **Fix.** Its last word says that the job is over, which counts as an answer.
- **Test.** `the_report_of_a_healthy_job_says_so` in `tests/tests/command/reports.rs`.
