# Going back loaded a plugin that had been rebuilt for the next job

- **Found by** an independent test of `restart`.
- **Showed as** the next job's answer, with status 0.
- **Cause.** In a threads program the runtime makes the loader's calls, and its own reads are not recorded.
- **Fix.** A library that the loader opens by name is an input like any other. It costs a hash of each.
- **Test.** `a_plugin_is_loaded_again_only_if_it_is_the_same` in `tests/tests/restart.rs`.
