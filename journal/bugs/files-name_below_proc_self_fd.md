# A name below `/proc/self/fd/N` missed another thread's folder

- **Found by** an independent test of files and mappings.
- **Showed as** a file that could not be made.
- **Cause.** Only names that end with the number were sent to the descriptor's process.
- **Fix.** Those that lead through it are too.
- **Test.** `a_name_leads_through_another_threads_descriptor_of_a_folder` in `tests/tests/threads/endings.rs`.
