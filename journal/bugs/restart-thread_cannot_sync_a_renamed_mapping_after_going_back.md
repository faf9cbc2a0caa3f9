# After going back, a thread could not sync a mapping whose file had been renamed

- **Found by** an independent test of `restart`.
- **Showed as** status 70, "cannot write a mapping back".
- **Cause.** The mapping led to its file by the old name, or by the id that its mapper's process had before.
- **Fix.** In a job that restarts, a thread that cannot find the file has the mapper's process write it.
- **Test.** `a_thread_syncs_a_mapping_whose_file_is_renamed_after_going_back` in `tests/tests/restart.rs`.
