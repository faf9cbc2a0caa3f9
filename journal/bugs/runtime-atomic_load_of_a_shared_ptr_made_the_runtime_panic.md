# `std::atomic_load` of a `shared_ptr` made the runtime panic

- **Found by** an independent test of atomics.
- **Showed as** status 134 in an OpenMP program.
- **Cause.** The stand-in for `_Sp_locker` took a word's lock, and an OpenMP program has one lock for all words. Copying the pointer changes its count, and so asked for that lock again.
- **Fix.** It has a lock of its own.
- **Test.** `tests/privileged/runtime/2_atomic_load_of_a_shared_ptr…`.
