# `signgam` was each thread's own

- **Found by** trying variables that the runtimes export.
- **Showed as** a sign of 0 in `main` after a joined thread's `lgamma(-0.5)`. So it was with `getdate_err`, and a store to `timezone`.
- **Cause.** Each thread has its own globals of libc and libm, and these were not handed over as settings.
- **Fix.** They are. `signgam` is found by a weak reference, since to link with libm would load that into every program, and a failed `dlsym` would change `dlerror`. In a libm that is loaded late it is looked up as the library arrives, and given the sign that others have set.
- **Test.** `privileged/libraries/3_signgam_that_one_thread_has_set_is_not_seen_by_another`, and `3_signgam_of_a_libm_that_is_loaded_late_is_not_seen_by_another_thread` beside it.
