# A child that could not be watched got a held lock

- **Found by** a review of the limits that the documents admitted.
- **Showed as** two holders of one `flock`, with status 0, in a container that has a seccomp listener.
- **Cause.** The child locked its stand-in, and a process can have only one listener.
- **Fix.** Such a child is traced. One that can be neither watched nor traced is not started, and the job stops. The calls of 32-bit children are understood too.
  Locking the stand-in beforehand was tried on paper: a shared `flock` that is left in place, and any record lock, would still leave no trace.
- **Test.** `tests/privileged/runtime/3_child_that_cannot_be_watched_gets_a_held_flock_on_another_machine`.
