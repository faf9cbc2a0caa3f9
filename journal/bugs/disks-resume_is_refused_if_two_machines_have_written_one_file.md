# `--resume` refused a job if one machine had written a file before the checkpoint, and another after it

- **Found by** an independent test of the operator's tools.
- **Showed as** status 70, on a shared file system of an unlisted kind.
- **Cause.** The first machine checked the length, and only the second had the records that explained it.
- **Fix.** A name that is in the undo log, under whichever disks, is left to whoever puts it back.
- **Test.** `a_file_that_another_machine_is_to_put_back_need_not_have_its_old_length_yet` in `crates/cli/src/launch/restart/files/survey.rs`.
