# A child's half-written temporary file is put back among the results as the job ends

- **Found by** an independent test of the fixes to going back.
- **Showed as** the title says. A child wrote `a.part` and renamed it. After a restart the results had a half-written `a.part` too.
- **Cause.** What had been set aside went back at the end if its name was free, and the child's second use of that name was unseen.
- **Fix.** The places of what has been set aside are watched while children run. A name that is made again and then gone does not get its old file back.
- **Test.** `nor_is_what_a_child_has_drafted_linked_or_moved` in `tests/tests/restart.rs`.
