# Files are not put back for a program that is not dumpable

- **Found by** an independent test of `restart`.
- **Showed as** a change to a file that was made twice, with status 0, after `prctl(PR_SET_DUMPABLE, 0)`.
- **Cause, fix and test** are those of [any change that the warden cannot see](restart-change_that_the_warden_cannot_see_is_made_twice.md).
