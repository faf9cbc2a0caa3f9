# A scheduler's SIGTERM ends the producer of standard input, and the last checkpoint keeps that as the input's end

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** the title says. `producer | lockclock run --on-failure restart --data ck -- solver`. SIGTERM reaches every process while the producer still runs. The same pipeline is then run with `--resume`. - **Seen:** - If the producer had printed nothing yet, as `sort` has not: the resumed job prints "0 traces, sum 0" for "100 traces, sum 5050", and exits with 0. - If it had printed something: the job says "run the same command with --resume", and that is refused for good, since "--data holds a job that had another standard input". The good checkpoint before has been replaced, so all the job's work is lost.
- **Cause.** The producer's death closes the pipe, and `input::read` passes `Rest::Nothing` on at once. `main` reads that end, and the last checkpoint saves it so. `Input::digest` then has `is_whole`, which the true input never matches; for an empty input it has not, so any input is accepted by a program that has already seen the end.
- **Fix.** With `--data`, the end of a pipe or socket is held back for 2 s, and dropped if SIGTERM has come by then. A program that reads to that end waits so long.
- **Test.** `the_end_of_input_whose_producer_sigterm_has_killed_is_not_saved` in `tests/tests/disk/checkpoints.rs`.
