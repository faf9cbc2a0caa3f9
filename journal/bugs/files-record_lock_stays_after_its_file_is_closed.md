# A record lock outlasted another thread's `fclose`, or a `dup2`

- **Found by** an independent test of the fixes of files and output.
- **Showed as** another program finding the file locked. It came with taking all locks in `main`'s process.
- **Cause.** Only `close` dropped the locks there.
- **Fix.** So do those.
- **Test.** `record_locks_are_the_whole_programs` in `tests/tests/threads/endings.rs`, story `locks-replaced`.
