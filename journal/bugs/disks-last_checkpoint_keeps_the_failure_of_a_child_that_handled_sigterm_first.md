# The last checkpoint keeps the failure of a child that handled SIGTERM just before its parent got it

- **Found by** an independent test of the fixes to `--data`.
- **Showed as** the title says. `restart` with `--data` and `--rerun-children`. SIGTERM reaches every process, the program's child 20 ms before the rest, as when a tree is signalled from its leaves. The child handles it and exits with 1, like a script with `trap 'rm -f part; exit 1' TERM`.
- **Cause.** A child that had been reaped when the worker got the signal was taken to have given its answer.
- **Fix.** A worker looks at each child before it reaps it. A failure within 2 s before the signal counts if the child had a handler. If it had children or blocked the signal, it counts provided that the job can go back. Any other status is the child's answer. A job that cannot go back still keeps the failure of a shell whose own child handled the signal first, since the alternative is to lose all of its work for a `grep -q`.
- **Test.** `nor_is_the_failure_of_a_child_that_has_handled_it_first` in `tests/tests/disk/checkpoints.rs`.
