# Going back leaves the file of a socket that the program has bound, so its `bind` then fails

- **Found by** an independent test of `restart`.
- **Showed as** the title says. After a restart, the program's `bind` failed with `EADDRINUSE`.
- **Cause.** `may_change` and `change_of` in crates/preload/src/restart/files.rs know `connect` and `sendto`, but neither `bind` nor `accept`. So, by the source, what a program has taken from or told to its own clients since the checkpoint is also forgotten without a word.
- **Fix.** Binding to a path is a creation, which is undone. Accepting a connection, or binding a socket for datagrams, is irreversible. [Entry 751](../751-what-is-known-to-be-harmless.md).
- **Test.** `the_name_of_a_socket_is_taken_back` in `tests/tests/revival.rs`.
