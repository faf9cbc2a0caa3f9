# A print after a large `fallocate` of the output never returned

- **Found by** an independent test of the standard streams.
- **Showed as** a hang under `restart`.
- **Cause.** The program waits while the spool has too many blocks, and those beyond its end are never freed.
- **Fix.** The program's reservation with `FALLOC_FL_KEEP_SIZE` succeeds without being made.
- **Test.** `a_program_may_reserve_more_than_the_spool_holds` in `tests/tests/command/output_file.rs`.
