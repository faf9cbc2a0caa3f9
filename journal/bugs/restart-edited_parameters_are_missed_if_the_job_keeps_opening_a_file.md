# Going back misses an edited parameter file, however long ago it was read, if the job opens some file at every step

- **Found by** an independent test of the fixes to going back.
- **Showed as** the title says. The solver reads its parameters once. At each step, of under 40 ms, it opens and reads a small control file, which nobody changes. The parameters are edited for the next job, and a machine dies. By the code, any message to the warden that adds no record does the same, such as writing again and again to the same part of a file. - **Seen:** the job that was started for 8 Hz prints "the image for 25 Hz", and exits with 0.
- **Cause.** `Record::Read` waits in `Recorder::unsent` until another record is made, 64 have gathered, or the worker is quiet (`has_more_to_say` in `restart/workers.rs`). A worker that keeps opening the same file does none of those.
- **Fix.** Records of reads are sent once the oldest has waited for 40 ms.
- **Test.** `nor_is_one_that_a_link_now_leads_to_or_that_a_busy_program_has_read` in `tests/tests/restart.rs`.
