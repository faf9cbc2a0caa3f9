# Under `continue`, an initialiser that starts threads and waits for them is stopped as a deadlock, though the program has no lock

- **Found by** an independent test of the five promises.
- **Showed as** the title says. Under `continue`, with no fault. A thread other than `main` runs a `pthread_once` whose initialiser sets a global, creates two threads that read it, and joins them. That is a table that is built in parallel, or a thread pool in a singleton that waits for its threads to start. After ten seconds the job ends with 70: "thread 1 holds once and waits for thread 3 to end". In the control `main` runs the initialiser.
- **Cause.** The initialiser runs in the section of the runtime's lock on its word (`crates/preload/src/locks/once.rs`). `hand_over_sections` in `crates/protocol/src/worker/held_back.rs` holds that section's bytes back at the create, as if it were the program's. `before_programs_lock` saves and publishes it only before a mutex. A post, barrier or atomic in an initialiser, a local static's guard and a constructor under `dlopen` should do the same.
- **Fix.** If all the locks held are those of initialisers and constructors, a post, a barrier or a new thread saves their section so far, as a mutex did already.
- **Test.** `an_initialiser_may_wait_for_threads_that_read_what_it_has_written` in `tests/tests/threads/failures.rs`.
