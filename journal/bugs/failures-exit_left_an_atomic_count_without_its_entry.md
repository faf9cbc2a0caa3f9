# A rank that exited in a section left its atomic count without the entry

- **Found by** an independent test of sections and failures.
- **Showed as** a list with a length of 1 and no pick, and status 0.
- **Cause.** An atomic cut its section only in a job that outlives its workers, and an exit discarded the rest even of a section that was cut.
- **Fix.** A rank's atomic always cuts its section, and the exit saves the rest. [Two cases](../2020-the-rest-of-a-cut-section.md) are left.
- **Test.** `its_exit_saves_the_rest_and_the_next_holder_of_a_robust_mutex_is_told` in `tests/tests/faults/cuts.rs`.
