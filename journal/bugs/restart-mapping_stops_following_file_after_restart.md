# After a restart, a read-only mapping no longer shows what the program writes to its file

- **Found by** an independent test of `--on-failure restart`.
- **Showed as** the title says. The program maps a file. After a checkpoint it writes the file, reads the mapping, and removes the file. A node is killed, and the second time the mapping shows the old bytes. The control kills nothing.
- **Cause.** The file came back as a new inode, and the mapping was still tied to the old one.
- **Fix.** The log lists the files that have come back as copies. Before a worker next changes a file, it ties their mappings to the copies.
- **Test.** `a_read_only_mapping_follows_a_file_that_has_come_back_as_a_copy` in `tests/tests/restart.rs`.
