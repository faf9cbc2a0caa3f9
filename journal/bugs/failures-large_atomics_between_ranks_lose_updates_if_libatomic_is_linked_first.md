# Large atomics between ranks lost updates if `-latomic` came first

- **Found by** an independent test of the core, and another of ordinary programs.
- **Showed as** 100 of 150 updates, with status 0.
- **Cause.** The loader preferred libatomic's functions, whose mutexes are each process's own.
- **Fix.** A rank is rebound from them, as from libgomp's locks.
- **Test.** `large_atomics_keep_other_ranks_out_though_libatomic_comes_first` in `tests/tests/ranks.rs`.
