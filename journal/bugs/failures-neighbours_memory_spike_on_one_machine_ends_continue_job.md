# Another program's use of one machine's memory ended a job with `continue`

- **Found by** an independent test of machines' failures.
- **Showed as** "out of memory" for a job of 70 KB.
- **Cause.** One reading of too little free memory ended the job, whoever had used it.
- **Fix.** With `continue` that happens only if the job may have half of what is used there, its workers' private memory included. Otherwise the kernel's choice is a failure like any other.
- **Test.** `a_job_that_can_do_without_a_machine_is_not_blamed_for_its_neighbours` in `crates/node/src/shortage.rs`.
