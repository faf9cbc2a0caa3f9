# `--resume` was refused behind a filter that had written nothing

- **Found by** an independent test of `--data`.
- **Showed as** status 70 behind `| grep misfit > result`. It was a regression.
- **Cause.** A pipeline's emptied file was refused, whatever it had held.
- **Fix.** It is refused only if it was seen to be longer. At a stop the command closes its output, waits for the pipeline, and notes the length in `--data`. `tail -n 1 > result` writes a line then, and so is still refused.
- **Test.** `checkpoints::but_it_is_behind_a_filter_that_had_written_nothing`.
