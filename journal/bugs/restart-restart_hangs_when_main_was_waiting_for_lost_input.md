# If the checkpoint found `main` waiting for standard input, losing the first machine leaves the job standing for ever

- **Found by** an independent test of `restart`.
- **Showed as** the title says. With `--host-index`, the job went back and then waited for input that could never come.
- **Cause.** `read_input` in crates/preload/src/restart/files.rs sends `Starving` once, before the `read`. The pause interrupts that `read`, and in the copy the kernel makes it again (`SA_RESTART`) with no new `Starving`. The new warden's `Feed::is_starving` is false, so `fill` in crates/cli/src/launch/restart/input.rs never stops the job.
- **Fix.** A process that is brought back tells its warden that it is reading.
- **Test.** `a_reader_whose_input_was_lost_with_the_first_machine_is_stopped` in `tests/tests/revival.rs`.
