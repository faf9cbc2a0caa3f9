# A rank that crashed in a library's destructor, or took 10 s there, counted as finished

- **Found by** an independent test of files and output.
- **Showed as** 14 of 20 records, or an `abort`, with status 0.
- **Cause.** The rank had left the job before that destructor ran, so its node ignored its end and killed it after a grace.
- **Fix.** It leaves in an exit handler that runs after the loader's.
- **Test.** `a_ranks_last_writes_are_published_however_it_ends_and_its_libraries_count` in `tests/tests/ranks.rs`.
