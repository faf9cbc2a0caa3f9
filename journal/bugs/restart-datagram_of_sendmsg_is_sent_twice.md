# A datagram of `sendmsg` was sent again after going back

- **Found by** an independent test of the table of system calls.
- **Showed as** a wrong answer: a local service got one message twice, and the status was 0.
- **Cause.** Only the addresses of `connect` and `sendto` were judged.
- **Fix.** [One deed for each call](../1731-one-deed-for-each-call.md). Every call that sends is judged by its destinations. So is a `tgkill` for another process.
- **Test.** `tests/privileged/restart/3_datagram_of_sendmsg_is_sent_twice_after_going_back`.
