# With `--data`, an exit in a section left its atomic count without the entry

- **Found by** an independent test of ranks.
- **Showed as** a length of 1 and no pick after a barrier. Under `stop` an open inner section did the same.
- **Cause.** In those two cases the exit discarded the rest of a cut section.
- **Fix.** With `--data` it stops the job, if there is a rest. Under `stop` it saves the inner section too, if the outer one has unsaved writes from before that ([2140](../2140-what-a-resume-may-take-back.md)).
- **Test.** `with_data_such_an_exit_stops_the_job_unless_there_is_no_rest` and the one before it in `tests/tests/faults/cuts.rs`.
