# On NFS, what was printed to a reopened stream erased the lines that threads had appended

- **Found by** an independent test of files on shared file systems.
- **Showed as** lost data: lines were missing from a log, with status 0.
- **Cause.** The runtime wrote `stdout` and `stderr` by a raw call, which took no [token](../1730-tokens-for-files.md). So it appended at the length that its machine had cached.
- **Fix.** That write takes the token, if the stream is a regular file that has one.
- **Test.** `tests/privileged/files/2_on_nfs_what_is_printed_to_a_reopened_stream_erases_the_lines_that_threads_append`.
