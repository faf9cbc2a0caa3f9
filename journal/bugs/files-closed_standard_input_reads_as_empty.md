# A standard input that was closed read as empty

- **Found by** an independent test of the command.
- **Showed as** `lockclock run -- program <&-`, whose `read` gave 0 where it natively fails with `EBADF`.
- **Cause.** Rust opens `/dev/null` in the place of a closed stream before it calls `main`.
- **Fix.** The command looks before that, and a threads program's `main` begins by closing its input. Ranks still find it empty.
- **Test.** `the_standard_streams_are_what_the_command_was_given` in `tests/tests/threads/endings.rs`.
