# A thread whose window shared a page with another's mapping kept its `flock`

- **Found by** an independent test of the changes to mappings and printing.
- **Showed as** a hang at its second update.
- **Cause.** It kept a duplicate of the program's descriptor, and so that one's lock.
- **Fix.** It opens the file anew. Running that file still fails with `ETXTBSY` while the thread lives.
- **Test.** `tests/privileged/files/2_thread_whose_window_shares_a_page_keeps_its_flock_for_ever`.
