# On NFS, a thread read old bytes after a barrier

- **Found by** an independent test of files on shared file systems.
- **Showed as** a wrong answer: 38 of 60 reads gave an earlier step's field.
- **Cause.** Each thread's own descriptor used its own machine's cache, and nothing told that of another machine's write.
- **Fix.** [Tokens for files](../1730-tokens-for-files.md): a reader recalls the writer, and drops its pages. Sizes, absent names and removed files are mended with it.
- **Test.** `tests/privileged/files/1_on_nfs_a_thread_reads_old_bytes_of_a_file_that_another_synced_before_the_barrier`, and `1_on_nfs_threads_have_one_view_of_files_and_names` and `1_on_nfs_random_calls_on_files_have_their_native_results` beside it.
