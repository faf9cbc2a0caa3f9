# After `ftell(stdout)`, what a thread's background command printed on another machine was lost

- **Found by** an independent test of this release's fixes.
- **Showed as** missing lines, status 0, and a warning of a redirection that the program never made.
- **Cause.** A seek puts the output's file in the place of `main`'s socket. `bequeath` took that for a redirection, and gave the child a stand-in, which nobody empties once its thread has gone.
- **Fix.** `main` remembers that file, and a child that cannot be handed it has its own worker's stream.
- **Test.** `a_child_that_cannot_be_handed_the_jobs_file_still_prints_there_after_a_seek` in `tests/tests/threads/one_process.rs`.
