# A short open input that had grown kept a job from going back

- **Found by** `command::output_file::though_the_program_had_looked_at_it`, once under load.
- **Showed as** status 70: "a worker of the checkpoint cannot go on: …/out: it is not as long as it was". The program had its output's file open for reading, and the checkpoint's own output had lengthened that.
- **Cause.** An open input may grow if a sample of its old bytes is the same. The sample read whole pages, so for a file of less than one it took in the new bytes too.
- **Fix.** The sample ends at the old length.
- **Test.** `command::output_file::though_the_program_had_it_open_at_the_checkpoint`.
- **Cost.** None.
