# The test of a mapping that becomes writable hung now and then

- **Found by** an independent test of the suite.
- **Showed as** a hang of the *native* run in `mapped_files::a_mapping_becomes_writable_while_threads_read_it`, on a loaded machine. It hung in 21 of 1,600 runs, and in none of 1,600 once mended.
- **Cause.** The test's own. Each thread maps the file again, and all lock one mutex in it. Its futex is a private one, which the kernel knows by its address, so an unlock woke no waiter.
- **Fix.** The mutex is of the kind that processes share. The stories and their checks are the same.
- **Test.** The same one.
