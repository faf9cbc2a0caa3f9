# A library that counts written pages by `mprotect` stops the job

- **Showed as** status 70 and the reason, at the `mprotect`. In 0.3.0 it was a silent count of 0.
- **Cause.** The protection of shared pages is the runtime's ([entry 911](../911-what-handlers-still-lack.md)).
- **Verdict.** No code changed. Handling one's own faults is outside what lockclock undertakes, and the stop comes before any harm.
- **Test.** `a_library_that_finds_written_pages_by_protecting_them_stops_the_job_before_it_counts` in `tests/tests/threads/mapped_files.rs`.
