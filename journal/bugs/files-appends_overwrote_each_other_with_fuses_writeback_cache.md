# With FUSE's write-back cache, threads that appended overwrote each other's lines

- **Found by** an independent test of files on shared file systems.
- **Showed as** lost data: 100 of 300 lines were left, with status 0.
- **Cause.** Such a kernel trusts its own length of a file for as long as it has the inode.
- **Fix.** A writer's length goes with the [token](../1730-tokens-for-files.md). The job stops if the renewed cache has another, and a direct read across its end shows that to be wrong; for an empty file, the server's count of blocks does.
  The length alone would stop a job whose file another program has changed. Setting it by `ftruncate` could cut that program's bytes off.
- **Test.** `tests/privileged/files/2_on_fuse_with_a_writeback_cache_threads_that_append_overwrite_each_others_lines`.
