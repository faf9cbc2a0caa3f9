# With `--data`, a death after an unused initialiser stopped this job and the next

- **Found by** an independent test of `--data`.
- **Showed as** status 70 under `continue`, and in every job that resumed and took the section's lock.
- **Cause.** A rank's initialiser was saved at once, which cut the section around it.
- **Fix.** It is left to that section until the rank saves anything else ([2140](../2140-what-a-resume-may-take-back.md)).
- **Test.** `with_data_an_unused_initialiser_is_discarded_with_its_section` in `tests/tests/faults/cuts.rs`.
