# Renaming a result of over 1 GB kept the job from going back

- **Found by** an independent test of `restart`.
- **Showed as** status 70 after a machine had died: the program "overwrote or removed more than 1024 MB", though it had changed no byte.
- **Cause.** A renamed file was copied into the undo log.
- **Fix.** One for which there is no room is only renamed back. [Entry 1030](../1030-renaming-without-a-copy.md).
- **Test.** `a_file_that_is_too_large_for_the_log_is_renamed_back_and_gets_its_old_bytes` and the next in `tests/tests/restart.rs`.
