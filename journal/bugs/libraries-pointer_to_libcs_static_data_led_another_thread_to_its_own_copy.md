# A pointer to libc's static data led another thread to its own copy

- **Found by** an independent test of libraries.
- **Showed as** an empty string for what `qecvt` had given to `main`.
- **Cause.** Such results are copied to the shared heap for a list of functions, which lacked many.
- **Fix.** The list was compared with the functions that return a pointer in 40 of libc's headers. It now has the entries of services, protocols, networks, hosts, accounts and mounts, and `nl_langinfo`. `wctype` and a few rare ones are left, and have a case.
- **Test.** `the_entries_that_libc_looks_up_can_be_handed_to_a_thread` in `tests/tests/libraries.rs`.
