# The last checkpoint kept what a producer of standard input wrote in answer to SIGTERM

- **Found by** a second attempt at the bugs of [860](../860-what-sigterm-has-caused.md), whose tests were run against the first.
- **Showed as** a `--resume` that was refused for good, as having another input.
- **Cause.** Only the input's end was held back.
- **Fix.** Every piece is, for 2 s.
- **Test.** `nor_is_what_it_wrote_as_it_died` in `tests/tests/disk/checkpoints.rs`.
