# On NFS, threads that appended to one file overwrote each other's lines

- **Found by** an independent test of files on shared file systems.
- **Showed as** lost data: 100 of 300 lines were left.
- **Cause.** NFS has no append. Each client wrote at the size that it had cached.
- **Fix.** [Tokens for files](../1730-tokens-for-files.md): only one machine writes at a time, and first learns the size.
- **Test.** `tests/privileged/files/1_on_nfs_threads_that_append_to_one_file_under_a_lock_overwrite_each_others_lines`.
