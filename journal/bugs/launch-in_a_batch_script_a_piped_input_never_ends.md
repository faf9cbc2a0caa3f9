# In a batch script, a program never gets more of a piped input than its first piece, nor its end

- **Found by** a model that tried to break a new fix.
- **Showed as** hang: see the case for its trigger.
- **Cause.** `keep_own` in crates/warden/src/input.rs reads with `Appetite::Sparing` if the streams are the command's. That peeks at the first piece, and waits for `stdin::note_used`. But `fill` calls `report_use` only if `head_waits`, which needs `Streams::Heads`. A task has `Streams::Own`, so it reports only at the job's end.
- **Fix.** The first task reports the input's use as a head's warden does.
- **Test.** `tests/privileged/launch/1_in_a_batch_script_a_piped_input_never_ends`.
