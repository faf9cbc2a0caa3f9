# Children were out of step with other machines' caches and output

- **Found by** reading what tokens and gathering did not cover.
- **Showed as** a name that a child missed on NFS, an old byte in an open file, lines out of order over ssh, and long lines mixed in the file of errors. Each had status 0.
- **Cause.** A child takes no token, and prints on its own machine, to a pipe.
- **Fix.** See [2830](../2830-what-children-left-unseen.md).
- **Test.** Four cases in `tests/privileged`: `3_on_nfs_a_child_misses_a_name_that…`, `3_on_nfs_an_open_descriptor_reads_old_bytes_while…`, `3_over_ssh_a_threads_child…` and `3_childrens_long_lines…`.
