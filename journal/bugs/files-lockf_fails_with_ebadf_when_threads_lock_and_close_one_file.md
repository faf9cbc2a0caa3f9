# `lockf` failed with `EBADF` when threads locked and closed one file

- **Found by** an independent test of the fixes of files and output.
- **Showed as** records left out. It came with taking all locks in `main`'s process.
- **Cause.** That process's descriptor was found in one RPC and used in another, and a `close` could come between.
- **Fix.** One RPC does both, and holds the descriptor meanwhile.
- **Test.** `record_locks_are_the_whole_programs` in `tests/tests/threads/endings.rs`, story `locks-closed`.
