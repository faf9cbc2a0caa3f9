# On NFS, what was printed to a reopened stream erased the lines that threads appended

- **Found by** an independent test of files.
- **Showed as** lost lines, with status 0 and no fault.
- **Cause.** The two standard streams were written by a raw call that took no token, and so appended at the length that their machine had cached.
- **Fix.** They take the file's token if they are regular files.
- **Test.** `tests/privileged/files/2_on_nfs_what_is_printed_to_a_reopened_stream_erases_the_lines_that_threads_append`.
