# Parts of C++'s streams differed by thread

- **Found by** an independent test of files and output.
- **Showed as** a lost precision, width or exception mask, and one index dealt twice.
- **Cause.** The settings left out the wide streams and those fields, and the counters of `xalloc` and of facets were private.
- **Fix.** They are carried, and those two counters are the job's.
- **Test.** `the_standard_streams_of_cxx_have_one_state` in `tests/tests/threads/endings.rs`.
