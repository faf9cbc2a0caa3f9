# A `critical` of `main` between regions did not exclude a thread that woke within it

- **Found by** a model that tested OpenMP.
- **Showed as** a sample that lacked most of `main`'s additions, with status 0.
- **Cause.** A `main` that relied on sleepers counted as single, and so left the section's name open for posting. A sleeper that woke posted its own section and applied it.
- **Fix.** The name stays open only if `main` has nobody to wake.
- **Test.** `a_section_of_main_between_regions_excludes_a_thread_that_wakes_within_it`.
- **Cost.** After such a section, those of its name take the lock, as they do when the other thread is awake.
