# A missing file was made again out of zeroes

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** status 0, and a file of the right length with zeroes for all before the checkpoint.
- **Cause.** Going back created whatever was missing, and set its length.
- **Fix.** Before anything is changed, each file must have the bytes that the log lacks. `--resume` also checks that every file which the job had written is there, and no shorter.
- **Test.** `a_missing_file_is_not_made_again_out_of_zeroes` and `a_file_that_is_missing_or_shorter_is_named` in `tests/tests/disk/checkpoints.rs`.
