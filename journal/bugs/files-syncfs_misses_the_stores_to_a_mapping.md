# `syncfs` and `sync_file_range` succeeded without the stores to a mapping

- **Found by** an independent test of the table of system calls.
- **Showed as** lost data: after the job's death the file lacked a synced store.
- **Cause.** The list of calls that sync had only `fsync` and `fdatasync`.
- **Fix.** [One deed for each call](../1731-one-deed-for-each-call.md). `sync` and `syncfs` write all mappings back, and `sync_file_range` those of its file.
- **Test.** `tests/privileged/files/3_syncfs_succeeds_without_the_stores_to_a_mapping`.
