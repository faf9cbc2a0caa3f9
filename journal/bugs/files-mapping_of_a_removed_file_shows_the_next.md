# On overlayfs, the mapping of a removed file showed the next file

- **Found by** an independent test of files and mappings.
- **Showed as** another file's bytes.
- **Cause.** Nothing kept the inode alive, and overlayfs gives no handle that tells it from the next with its number.
- **Fix.** A real mapping keeps it alive, and the identity has the handle of `AT_HANDLE_FID`.
- **Test.** [A privileged test](../../tests/privileged/files/2_mapping_of_a_removed_file_shows_the_next_file_on_overlayfs).
