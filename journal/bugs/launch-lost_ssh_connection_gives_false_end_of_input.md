# When the first machine's ssh connection is lost, the program reads a clean end of its input and acts on it

- **Found by** an independent test of the launcher.
- **Showed as** the title says. Over ssh, rank 0 is half way through its standard input when that machine's ssh dies. By the source, any death of the command does the same. The rank sees the end of the file with no error, and does what it does then: here it makes the file `complete`, and a real one would rename its output into place. The job does name the lost connection. The file is what is wrong, and it stays. No save of the half total reached other ranks in these runs.
- **Cause.** `serve` in crates/cli/src/launch/nodes/relay.rs drops `pieces` before `nodes` when it returns, so the feeding thread closes the pipe while the workers still live. `pipe` in launch/restart/input.rs guards against just this: "`main` must be dead before the pipe says that it is" at its end.
- **Fix.** Only the message that says that the input has ended closes the pipe. Otherwise it stays open until the relay exits, after its workers.
- **Test.** `a_lost_connection_is_no_end_of_the_input` in `tests/tests/command/remote.rs`.
