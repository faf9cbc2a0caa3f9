# One stall stopped checkpoints for 33 times as long

- **Found by** an independent test of shortages.
- **Showed as** minutes without a checkpoint or output, after a reader had paused for 12 s.
- **Cause.** The next interval was 33 times the last checkpoint's duration, waits included.
- **Fix.** Beyond what the job's size explains, an interval is at most three times the last. A job whose checkpoints really become slow takes a few too many.
- **Test.** `tests/privileged/restart/3_one_stall_of_the_outputs_reader_stops_checkpoints_for_33_times_as_long`.
