# A robust mutex stayed consistent though its repair had died with its holder

- **Found by** an independent test of failures.
- **Showed as** a result of 0 and half a section for the third holder, under `continue`.
- **Cause.** `pthread_mutex_consistent` took the mutex off a list, whose own unlock saved that at once.
- **Fix.** It sets a word of the mutex, which is part of the section. The next holder takes the mutex off the list.
- **Test.** `failures::a_robust_mutexs_repair_is_discarded_with_its_section`.
