# A rank's 65,536th `pthread_once` crashed

- **Found by** an independent check of records.
- **Showed as** SIGSEGV.
- **Cause.** Further marks came from a record that only threads programs have.
- **Fix.** The ranks share all 32 bits out among themselves.
- **Test.** `a_rank_can_run_more_initialisers_than_sixteen_bits_count` in `tests/tests/ranks.rs`.
