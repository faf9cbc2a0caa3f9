# A child that outlives the program finds the end of the job's standard input after 64 KB

- **Found by** an independent test of the fixes to the command.
- **Showed as** the title says. `producer | lockclock run --on-failure restart -- program | consumer`. The program starts a filter that inherits its input and output, and ends without waiting for it. The filter reads for more than a second longer. - **Seen:** the filter counts 12,773 of 200,000 lines, meets a clean end of file, and prints that. The status is 0, and there is no message. Natively, and on `--nodes` without `restart`, it counts 200,000.
- **Cause.** `Leftovers` (`launch/nodes/leftovers.rs`) takes over only the sockets of output and errors. The writing end of the input's pipe closes with the warden or the relay, which is how the input's true end is told.
- **Fix.** The command waits while a child has that pipe open and the input is not complete. Over ssh the first machine now closes by itself, and is fed until then.
- **Test.** `a_child_that_outlives_the_program_gets_all_of_the_input` in `tests/tests/command/remote.rs`.
