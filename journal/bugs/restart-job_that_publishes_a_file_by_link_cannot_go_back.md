# A job that publishes a file by `link` cannot go back

- **Found by** an independent test of libraries.
- **Showed as** status 70 at any failure after zarr had made an array.
- **Cause.** Every hard link was irreversible, since old bytes are recorded by name.
- **Fix.** A file that has been empty since the checkpoint has no old bytes left to record. A link to it is undone as any new name is.
- **Test.** `revival::shared_files::a_hard_link_is_undone_if_its_file_is_new`.
