# `--resume | tee out` went on in the emptied file, if the first run had `> out`

- **Found by** an independent test of `--data`.
- **Showed as** status 0, and a file without its earlier output.
- **Cause.** The command's own file and a pipeline's were each compared only with their own kind.
- **Fix.** One name and length are kept for either.
- **Test.** `checkpoints::nor_if_the_two_commands_reach_that_file_in_different_ways`.
