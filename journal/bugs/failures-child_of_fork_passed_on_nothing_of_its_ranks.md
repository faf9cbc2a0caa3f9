# A child of `fork` passed on nothing that its rank had stored

- **Found by** an independent test of hand-overs between ranks.
- **Showed as** an old word, in a rank that had waited for a file which another rank's child made.
- **Cause.** A rank published before `system`, `popen` and `posix_spawn`, but not before it forked.
- **Fix.** It also publishes before `fork`, `_Fork`, `forkpty` and, if it has `liblockclock.so`, `vfork`.
- **Test.** `hand_overs::by_a_child_of_fork` and `by_a_child_of_vfork`, in `ranks`.
