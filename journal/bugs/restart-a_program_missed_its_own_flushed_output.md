# A program that opened its own output file missed what it had flushed

- **Found by** an independent test of `restart`.
- **Showed as** an empty `out` after `fflush`, with status 0 and no failure.
- **Cause.** The output was waiting for its checkpoint.
- **Fix.** It is shown before the program looks at that file or starts a child, and that is logged as irreversible ([1761](../1761-gathering-held-output.md)).
- **Test.** `the_program_and_its_child_find_there_what_it_has_flushed`, `though_the_program_had_looked_at_it`.
