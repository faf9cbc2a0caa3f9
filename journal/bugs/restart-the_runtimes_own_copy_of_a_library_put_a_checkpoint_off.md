# The runtime's own copy of a library put a checkpoint off

- **Found by** a model that tested Python jobs with default options.
- **Showed as** a warning that a thread "has /memfd:library (deleted) open".
- **Cause.** A thread stood still while the loader read the copy of a library that another thread had loaded.
- **Fix.** A thread passes over a request to pause while it loads a library, and is asked again.
- **Test.** `tests/privileged/restart/3_the_runtimes_own_copy_of_a_library_puts_a_checkpoint_off`.
- **Cost.** The other threads wait for the end of that load, or for the attempt's patience of a second.
