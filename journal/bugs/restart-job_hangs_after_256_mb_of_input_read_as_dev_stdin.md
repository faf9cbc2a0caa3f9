# `producer | lockclock run --on-failure restart -- program /dev/stdin` stands for ever after 256 MB

- **Found by** an independent test of `restart`.
- **Showed as** the title says. With 280 MB in a pipe, a program that read `/dev/stdin` waited for good, and nothing was said.
- **Cause.** `is_input` in crates/preload/src/restart/files.rs reports only `read` and `readv` on the number 0 to the warden (`Starving`), and `fill` in crates/cli/src/launch/restart/input.rs stops the job only after such a report. By the source, `dup(0)`, `poll`, `select` and `splice` on standard input hang in the same way, also when input was lost with the first machine.
- **Fix.** A program that has taken all the input that was kept counts as waiting for more, by whatever call it reads.
- **Test.** `a_program_that_reads_more_input_than_is_kept_is_stopped_however_it_reads` in `tests/tests/revival.rs`.
