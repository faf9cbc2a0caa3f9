# Under `salloc`, a terminal with `stty tostop` stops `srun`, and the command never returns

- **Found by** a model that tried to break a new fix.
- **Showed as** hang: see the case for its trigger.
- **Cause.** `start` in crates/launch/src/allocation/parent.rs puts `srun` in a process group of its own, which is never the foreground one, with the terminal as its output. Its first write earns it SIGTTOU. For the same reason Ctrl-Z stops only the command, while the job runs on (seen).
- **Fix.** `srun` writes only to pipes of the command's.
- **Test.** `tests/privileged/launch/3_under_salloc_a_terminal_with_tostop_stops_srun_for_ever`.
