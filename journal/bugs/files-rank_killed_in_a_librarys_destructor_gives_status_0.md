# A rank that was killed in a library's destructor caused no restart

- **Found by** an independent test of files and output.
- **Showed as** status 0 and no file of results.
- **Cause.** The rank left the job in `liblockclock.so`'s own destructor, before those of later libraries.
- **Fix.** It leaves in an exit handler that runs after the loader's. Under `restart`, any `SIGKILL` that its node did not send is a failure.
- **Test.** `a_ranks_last_writes_are_published_however_it_ends_and_its_libraries_count` in `tests/tests/ranks.rs`.
