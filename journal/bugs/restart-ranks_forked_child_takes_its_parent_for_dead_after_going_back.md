# After going back, a rank's forked child took its parent for dead

- **Found by** an independent test of the fix by which a rank keeps its id, which had brought it in.
- **Showed as** a wrong sum with status 0, from a child that compared `getppid` with its parent's `getpid`.
- **Cause.** The first id was given for good, and was turned into the real one only in some arguments of the rank's own calls.
- **Fix.** A rank that has never asked for its id takes the new one. Otherwise `getppid` and `kill` in a forked child, and the ids of the rank's group and session, follow the first id too. A program that it executes, and `si_pid`, still have the real one.
- **Test.** `its_child_knows_it_by_that_and_any_program_does_if_it_had_never_asked` in `tests/tests/revival.rs`.
