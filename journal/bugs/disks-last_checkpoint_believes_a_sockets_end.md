# The last checkpoint believed the end of a socket whose server SIGTERM had killed

- **Found by** reading the code.
- **Showed as** a job that could be resumed from after that false end.
- **Cause.** Only the ends of pipes were told to the warden.
- **Fix.** So are those of sockets that lead to other programs, and resets. A job whose connection ends in the 250 ms before the signal, or after it, cannot be resumed, and says so.
- **Test.** `nor_is_that_of_a_socket` in `tests/tests/disk/checkpoints.rs`.
