# On NFS, other machines did not hear of what a child did

- **Found by** reading which calls renew a cache, and which take locks.
- **Showed as** an old byte after word from another thread's child, and as two holders of one `flock` under `nolock`.
- **Cause.** Only a child's parent renewed caches for it, and its locks went to its own kernel alone.
- **Fix.** Any thread that may have heard from it renews them, and a conflict of locks stops the job ([3021](../3021-children-beside-other-machines-caches.md)).
- **Test.** The privileged cases `files/3_on_nfs_old_bytes_are_read_after_word_from_another_threads_child` and `files/3_on_nfs_without_locks_a_childs_flock_keeps_out_only_its_own_machine`.
