# A seccomp filter did not bind what the warden did for its thread

- **Found by** running the threads suite under the new default.
- **Showed as** an `rmdir` that a filter forbade being made, and "cannot reach the warden" under a filter that forbade sockets.
- **Cause.** Only the calls `seccomp` and `landlock_restrict_self` marked a worker as confined. `prctl` did not, nor did a new thread that took its creator's steps.
- **Fix.** Every step marks it, and opens its line first. A call that is answered without being made is shown to the filter, with no name.
- **Test.** `threads`, `one_process::a_thread_is_confined_as_its_creator_is` and the three after it.
