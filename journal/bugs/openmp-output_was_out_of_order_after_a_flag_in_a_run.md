# Output came out of order after a flag that joined a run of atomics

- **Found by** an independent test of OpenMP.
- **Showed as** one line in ten after a later one, where threads took turns by a relaxed flag that followed a counter.
- **Cause.** An update that joined a run did none of the duties of a release, and nor did the poll that ended the run.
- **Fix.** Each such update first does them, from the one list in `duties.rs`. Only a loan of a random generator stays, since others can recall it.
- **Test.** `marked_atomics::a_flag_that_joins_a_run_of_atomics_hands_output_over`.
