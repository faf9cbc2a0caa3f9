# Sections that waited for each other hung when they ran again

- **Found by** an independent test of OpenMP.
- **Showed as** a silent spin.
- **Cause.** Short sections were given out in blocks, so one thread had both a consumer and its producer.
- **Fix.** Each goes to whoever is free, at the cost of a lock for each if there are more than threads.
- **Test.** `a_section_may_wait_for_a_later_one` in `tests/tests/openmp.rs`.
