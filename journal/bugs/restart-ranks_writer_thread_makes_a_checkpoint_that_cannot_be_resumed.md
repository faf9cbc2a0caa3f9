# Ranks whose threads filled one file got a checkpoint that could not be resumed

- **Found by** an independent test of `restart`.
- **Showed as** "it is not as long as it was" from `--resume`, though nothing had touched the file.
- **Cause.** A rank noted its files' lengths as soon as its own threads had halted, while those of other ranks still wrote.
- **Fix.** Just before its memory is read, when all have halted, each rank notes lengths and shared offsets again. That costs one more exchange with its warden for each checkpoint.
- **Test.** `ranks_whose_threads_fill_one_file_are_resumed` in `tests/tests/revival.rs`.
