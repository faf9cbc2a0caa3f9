# A thread's `system` killed a program that had forbidden itself sockets

- **Found by** an independent test of this release's fixes.
- **Showed as** status 159, under a seccomp filter that kills for `socket`.
- **Cause.** `main`'s descriptors are handed to a thread's child over a local socket, which was made under the program's filter.
- **Fix.** Each filter is run on the calls of a handover as it is installed. Unless it surely allows them all, that process hands nothing over, and a child has stand-ins as it has on another machine. A filter that kills for `memfd_create` is not allowed for.
- **Test.** `a_confined_thread_starts_children_by_calls_that_are_allowed` in `tests/tests/threads/one_process.rs`.
