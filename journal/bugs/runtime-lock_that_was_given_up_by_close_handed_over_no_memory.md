# A file's lock that a thread gave up by `close` handed over no memory

- **Found by** a program whose threads number their shots under the `flock` of the file that they append to.
- **Showed as** lost additions with status 0, or as a report of a data race in a program that has none.
- **Cause.** A thread published before a call that locks or unlocks, but before a close only if that ended a pipe or a socket. Record locks never published, though they keep out a thread that asks for `F_OFD_SETLKW`.
- **Fix.** Threads keep the ranks' account of locked files, `kernel_locks::may_unlock`, in the process that has the descriptor, and publish before a `close` or `dup2` that it names. So they do around a record lock, and before
  closing another thread's stream. `close_range` needs nothing: it stops a job that has threads.
- **Test.** `files::a_lock_that_is_given_up_by_closing_its_file_hands_over_memory` in `tests/tests/threads`.
