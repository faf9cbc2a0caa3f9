# In a batch script, a short piped input that was whole at the start is lost with the first task, and the job stops

- **Found by** a model that tried to break a new fix.
- **Showed as** broken promise: see the case for its trigger.
- **Cause.** `keep_own` in crates/warden/src/input.rs now reads with `Appetite::Sparing`, so the input stays `Rest::Awaited` until the program has taken the first piece.
- **Fix.** The first task passes on all that the pipe holds, and its end, without taking the bytes. An input that is longer than the pipe is still lost with that task until the program has begun to read it.
- **Test.** `tests/privileged/launch/2_in_a_batch_script_a_short_piped_input_is_lost_with_the_first_task`.
