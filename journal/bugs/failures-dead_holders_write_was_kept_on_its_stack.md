# A dead holder's write was kept beside a long inner section's, on its own stack

- **Found by** a case.
- **Showed as** a count of a discarded section that the next holder found raised.
- **Cause.** A long inner section saves whole words of its stack.
- **Fix.** If that takes an outer section's byte of a live frame, the outer section is cut, and a death in it stops the job.
- **Test.** `tests/privileged/failures/3_dead_holders_write_is_kept_beside_an_inner_sections_on_its_stack`.
