# A descriptor that a thread gets from `openpty` or `recvmsg` stands for one of `main`'s files, which is overwritten and closed

- **Found by** an independent test of files and standard streams.
- **Showed as** the title says. Default options, no fault. A thread calls `openpty` (also Python's `pty.openpty`), or receives a descriptor by `SCM_RIGHTS`, and writes to it. The bytes overwrite the file that `main` has open under that number, and `close` closes it. Both report success. If `main` has no such number they fail with `EBADF`. In the control `main` does the same.
- **Cause.** `Opens::of` (`trap/sequel.rs`) knows neither `ioctl(TIOCGPTPEER)` nor the descriptors in a control message, so they keep the kernel's low number. `descriptors::owner_of` gives every number below 256 to `main`. `pidfd_getfd`, `open_by_handle_at`, `fanotify_init`, `userfaultfd` and `CLONE_PIDFD` are missing too.
- **Fix.** The descriptors that those calls give are renumbered like any others, but for that of `CLONE_PIDFD`. Sending another thread's descriptor stops the job.
- **Test.** `a_descriptor_that_a_thread_receives_is_none_of_mains` in `tests/tests/threads/endings.rs`.
