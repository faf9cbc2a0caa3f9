# Under `restart`, a seek in standard output stopped the job after `> log 2>&1`

- **Found by** an independent test of standard output.
- **Showed as** status 70 for a program that fills in its header last.
- **Cause.** Errors pass at once and output waits for its checkpoint, so the program's offsets are not the file's.
- **Fix.** The command notes where each stretch of output lands, and makes the program's changes there. Holding the errors back would have broken their promise. The stand-in stays a log until the program's first seek, so a child's `>/dev/stdout` still adds to it. After `--resume`, or on another machine's command, the stretches are unknown, and a change stops the job if errors lie between.
- **Test.** `output_file::though_the_file_takes_the_errors_too`.
