# On NFS, writing a mapping back erased what another thread had synced

- **Found by** an independent test of files on shared file systems.
- **Showed as** lost data: 2 of 300 results were zeroes.
- **Cause.** The changed bytes went through a real mapping, and the kernel sent their whole page, with its stale bytes round them.
- **Fix.** [Tokens for files](../1730-tokens-for-files.md): a write-back takes the token like any other write.
- **Test.** `tests/privileged/files/2_on_nfs_writing_a_mapping_back_erases_what_another_thread_has_synced`.
