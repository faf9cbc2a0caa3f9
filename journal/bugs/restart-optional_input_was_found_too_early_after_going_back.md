# An optional input that is looked for at every shot was found too early

- **Found by** an independent test of going back.
- **Showed as** 100 shots that were muted by a file meant for the next job.
- **Cause.** More than 64 looks at one name counted as a poll, which is shown the present.
- **Fix.** The old answer is given as often as before, unless the looks came too fast for any work to lie between them.
- **Test.** `looks::a_name_that_was_looked_for_again_and_again_is_missing_as_often` in `tests/tests/revival`.
