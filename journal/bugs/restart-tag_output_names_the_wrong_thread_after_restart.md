# After a restart, `--tag-output` marks every thread's lines as `main`'s

- **Found by** an independent test of `restart`.
- **Showed as** the title says. Thread 1's lines came as "[1] before" and "[0] after".
- **Cause.** `start` in crates/preload/src/services/output/mod.rs keeps the inodes of the two streams once, in `STREAMS`. A copy of the process has new sockets, so `is_redirected` is true from then on, and `send` passes each thread's text to `main`. By the source, `before_spawn` then also warns of a redirection that never was.
- **Fix.** Under `restart`, the streams are compared with those that the present process was given.
- **Test.** `a_threads_lines_keep_their_tag` in `tests/tests/revival.rs`.
