# A plugin with thread-local data keeps its old state when it is loaded again

- **Found by** an independent test of threads programs.
- **Showed as** a sum of 15150 for 5050 at the third `dlopen`, in a program with one thread.
- **Cause.** No library with thread-local data [began anew](../892-a-library-that-begins-anew.md), since other threads' data is out of reach.
- **Fix.** While the program has had only one thread, the last `dlclose` runs the destructors and resets that thread's data. Afterwards such a library stays, as before. That is a known bug.
- **Test.** `a_library_with_thread_local_data_begins_anew_before_there_are_threads` in `tests/tests/libraries.rs`.
