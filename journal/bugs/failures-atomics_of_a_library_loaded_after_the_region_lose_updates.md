# The atomics of a library that a rank loaded after its last region lost updates

- **Found by** an independent test of ranks' atomics.
- **Showed as** a sum of about 115 for 300, with status 0, in a Python rank that loaded its kernel after `lockclock_region`.
- **Cause.** Traps were set only in that call. A library that had been unloaded and loaded again was also taken for one that had them.
- **Fix.** They are set too whenever `dlsym` finds that files have been loaded, and unloaded files are forgotten. Each such library is searched once, and its atomics on private memory trap too.
- **Test.** `the_atomics_of_a_library_that_is_loaded_after_the_region_lose_no_update` in `tests/tests/ranks.rs`.
