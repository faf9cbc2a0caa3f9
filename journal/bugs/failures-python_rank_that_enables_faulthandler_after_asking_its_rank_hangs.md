# A Python rank that enabled `faulthandler` before its first region crashed or hung

- **Found by** an independent test of ranks.
- **Showed as** "Fatal Python error: Bus error".
- **Cause.** `lockclock_rank` installed the runtime's handler of faults, but `sigaction` was rebound only at the first region.
- **Fix.** A rank that loads the library itself is rebound as it does so.
- **Left.** A program that has the library only because another of its libraries needs it is still rebound at its first region.
- **Test.** `python_ranks_may_declare_libcs_functions_before_their_first_region` in `tests/tests/ranks.rs`.
