# Under `restart`, a password prompt never got its answer

- **Found by** an independent test of jobs on a terminal.
- **Showed as** a hang in `getpass`.
- **Cause.** The command reads standard input ahead. It was waiting in `read` first, so the terminal gave it the line that was meant for `/dev/tty`.
- **Fix.** The command waits in `poll`, and reads its terminal without waiting, so a program that is in `read` comes first. One that itself polls `/dev/tty`, or whose answer is typed ahead, can still lose it.
- **Test.** `a_password_is_not_taken_for_standard_input` in `tests/tests/revival.rs`.
