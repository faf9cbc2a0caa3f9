# SIGTERM from `kill` to the program alone reaches its handler while a script is its child

- **Found by** an independent test of the fixes to `--data`.
- **Showed as** the title says. With `--data`, `kill` signalled only the program, whose handler ended it early with status 0.
- **Cause.** A sender that had vanished counted as a grandchild if any descendant had ever reaped a process.
- **Fix.** The program looks at its descendants' counts of reaped children, at a system call and at most every 100 ms. A sender that began after those last changed cannot have been one. The doubt remains if a script has finished a command meanwhile, which is a known bug of its own.
- **Test.** `so_it_is_if_that_child_has_had_children_before` in `tests/tests/disk/checkpoints.rs`.
