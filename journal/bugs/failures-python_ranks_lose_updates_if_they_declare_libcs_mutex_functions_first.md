# Python ranks lost updates if they had named libc's mutex functions before their first region

- **Found by** an independent test of ranks.
- **Showed as** a third of the count, and status 0.
- **Cause.** `ctypes` keeps what `dlsym` gave it, and `dlsym` was rebound only at the first region.
- **Fix.** A rank that loads the library itself is rebound as it does so, and under `restart` Python is from its start (`stand_ins.rs`). A rank that has taken the function even earlier is stopped when that faults on a region.
- **Left.** Such a function is not noticed while its page is open to it. To trap libc's entries would also strike libc's own calls, which may have all signals blocked.
- **Test.** `python_ranks_may_declare_libcs_functions_before_their_first_region` in `tests/tests/ranks.rs`.
