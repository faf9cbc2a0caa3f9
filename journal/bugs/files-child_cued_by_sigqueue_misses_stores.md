# A child that was cued by `sigqueue` missed the stores to a mapping

- **Found by** an independent test of the table of system calls.
- **Showed as** a wrong answer: the child read the old byte.
- **Cause.** Of the calls that tell a child something, the list had only `kill` and the plain writes. It lacked `sigqueue`, `tgkill`, `pidfd_send_signal`, `pwritev2`, `sendfile`, `splice`, `vmsplice`, `tee`, and a `dup2` that closes a pipe.
- **Fix.** [One deed for each call](../1731-one-deed-for-each-call.md).
- **Test.** `tests/privileged/files/3_child_that_is_cued_by_sigqueue_misses_the_stores_to_a_mapping`.
