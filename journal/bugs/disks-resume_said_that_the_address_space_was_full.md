# `--resume` said that the address space was full

- **Found by** an independent test of `--data`.
- **Showed as** that line on stderr, in a job that went on.
- **Cause.** It looked for the ledger by asking for a region of `u64::MAX` bytes.
- **Fix.** It asks `Question::HasRegion`.
- **Test.** `a_job_that_resumes_one_without_atomics_complains_of_nothing` in `tests/tests/faults/cuts.rs`.
