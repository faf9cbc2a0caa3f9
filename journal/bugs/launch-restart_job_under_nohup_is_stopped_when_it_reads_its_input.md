# Under `nohup`, a job with `restart` is stopped when its program reads standard input

- **Found by** an independent test of the fixes to `restart`.
- **Showed as** the title says. `nohup lockclock run --on-failure restart ...` at a terminal, and a program that looks for optional input. Natively its read fails, and it goes on with its default.
- **Cause.** `read` in `crates/cli/src/launch/restart/input.rs` now uses `stdin::read`, which reports `EBADF` where Rust's own gave the end. Only `nodes/ssh.rs` asks `stdin::is_readable` first.
- **Fix.** `main` gets an input whose reads fail, as over ssh. No release had the bug.
- **Test.** `an_error_in_the_input_is_no_end_of_it` in `tests/tests/command/remote.rs`.
