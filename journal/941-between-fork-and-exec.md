# Between `fork` and `exec`

A child is no worker, and whatever looked like a wait stopped the job. That caught children which wait for nothing.

- **A new thread** is never given a turn. Natively too the child may reach `exec` first. One that waits for the thread stops the job: at once if it sleeps, and after 10 s if it spins.
- **A read of a regular file** is let through. libc makes those for a locale, or to look a user up.
- **Locks** are libc's in a child, and it took our unset words for owners and waiters (`locks/inherited.rs`). Converting each lock to libc's form was rejected, since the stores of a child of `vfork` go back to its parent.
  So a mutex and a semaphore have the words cleared that we never use, and a condition variable and a read-write lock do nothing. A child's try for a read-write lock that it holds itself therefore succeeds.
- **Locales** that other threads have made are built before the `fork`.

**Descriptors.** [Entry 840](840-what-a-child-inherits.md) asked only `main` for its descriptors. Now every thread that has leased a number is asked, one after another, by `main` too.
A spawn costs a record's lock once the program has threads, and a round trip for each thread that has opened a file. Pipes and sockets get stand-ins, so no thread waits for an end that a stranger's child has caught.
A child that a signal handler starts is still given only `main`'s.
