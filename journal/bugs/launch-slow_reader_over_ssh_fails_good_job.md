# Over ssh, a slow reader of the output turns a good run into status 70

- **Found by** an independent test of the launcher.
- **Showed as** the title says. `lockclock run --hosts ... -- threads_program | less`, or any reader that is 12 s behind when the program ends, with a little more output than a pipe holds. There is no fault. With `--nodes` the same run gives 0. It is not silent, but untrue: "main on HOST did not finish as the program ended". All the output does come.
- **Cause.** `Listener::listen` in crates/cli/src/launch/nodes/ssh.rs shows output and hears news on one thread, so a machine's `Exited` and `Ended` wait behind its output. Another machine's `Ended` starts `ENDING_PATIENCE`, and after those 12 s `Supervisor::unless_unflushed` takes the workers that it has not heard of for unfinished.
- **Fix.** Time in which the launcher waits for the reader does not count against the nodes.
- **Test.** `a_slow_reader_gets_everything_and_the_programs_status` in `tests/tests/command/remote.rs`.
