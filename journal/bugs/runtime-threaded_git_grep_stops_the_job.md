# `git grep` with threads stops the job

- **Found by** a trial of packaged programs.
- **Showed as** "used another thread's ... executable mapping".
- **Cause.** `main` has PCRE2 compile each thread's pattern to machine code, which exists in `main`'s process only.
- **Fix.** In a threads program PCRE2 is not asked to compile, and its interpreter runs instead (`libraries/compilers.rs`). That is slower, also with one thread. A copy of PCRE2 that is linked statically still stops the job.
- **Test.** `a_pattern_that_is_to_be_machine_code_works_in_every_thread` in `tests/tests/threads/libcs_state.rs`.
