# After `setuid`, a mapping cannot be written back once the descriptor that an ended thread opened is closed

- **Found by** an independent test of mapped files.
- **Showed as** the title says. Run as root, no fault. A thread opens a file of root's and ends. The program gives root up, maps that descriptor, closes it as is usual, and stores to the mapping. The job stops at its end with "cannot write a mapping back", and the file lacks the stores.
- **Cause.** The mapping's copy of the descriptor is lent in the opener's process (`mappings/access.rs`). `lifecycle::leave` keeps that process only until the program's own descriptors are closed.
- **Fix.** The process of a thread that has ended stays for as long as it keeps a descriptor for a mapping.
- **Test.** `tests/privileged/files/3_stores_are_lost_if_the_descriptor_of_an_ended_thread_is_closed_after_setuid`.
