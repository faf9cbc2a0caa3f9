# Rotating a mapped file stopped the restart

- **Found by** an independent test of `--on-failure restart`.
- **Showed as** "it is mapped, and is not the same file".
- **Cause.** A file was renamed back only if its old name was free.
- **Fix.** What has taken that name since is removed first.
- **Test.** `a_mapping_stays_tied_to_a_file_whose_old_name_is_taken_again` in `tests/tests/restart.rs`.
