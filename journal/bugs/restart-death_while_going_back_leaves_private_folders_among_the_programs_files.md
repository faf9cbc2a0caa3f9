# A death while going back leaves private folders among the program's files

- **Found by** an independent test of the fixes to going back.
- **Showed as** empty folders `.lockclock-back-*` that stayed for good, so that the program's `rmdir` failed.
- **Cause.** [Wings](../2100-giving-a-name-back.md) are made before they are logged, and the next attempt knew nothing of those.
- **Fix.** A wing's name tells which attempt made it. The next one removes those that the log lacks.
- **Test.** `tests/privileged/restart/3_death_while_going_back_leaves_private_folders_among_the_programs_files`.
