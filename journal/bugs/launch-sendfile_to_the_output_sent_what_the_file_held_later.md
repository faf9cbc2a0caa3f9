# `sendfile` to the job's output sent what the file held later

- **Found by** an independent test of the change to pipes.
- **Showed as** lines with a later line's bytes, and status 0, when a program overwrote a scratch file that it had just sent.
- **Cause.** A pipe is lent the source's pages, and has no copy of them.
- **Fix.** If the output leads to a file, a threads program's `sendfile` to it is made by reads and writes. So it also works in a thread, where it stopped the job. A rank's is as it was, which LIMITS.md says.
- **Test.** `sendfile_sends_what_its_source_holds_at_the_call` in `tests/tests/threads/output_file.rs`.
