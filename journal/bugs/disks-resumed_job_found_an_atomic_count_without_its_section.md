# A job that resumed found an atomic count without the rest of its section

- **Found by** an independent test of sections and failures.
- **Showed as** a list with a length of 1 and no pick after `--resume`, and status 0.
- **Cause.** An atomic's change is on the disk at once, and the rest of its section only at the unlock.
- **Fix.** Its old value is saved with it, and a job that resumes [puts that back](../2020-the-rest-of-a-cut-section.md) unless the section was saved.
- **Test.** `a_job_that_resumes_finds_nothing_of_such_a_section` and the next, in `tests/tests/faults/cuts.rs`.
