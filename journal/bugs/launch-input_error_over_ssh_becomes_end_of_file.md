# Over ssh, an error in reading standard input reaches the program as a clean end of file

- **Found by** an independent test of the launcher.
- **Showed as** the title says. `--hosts`, and an input whose `read` fails half way. The script resets a TCP connection; by the source, `EIO` or `ESTALE` of a file, and `EAGAIN` of a non-blocking pipe, do the same. The program checks `ferror`, and natively exits with 3. It is silent: the job prints the total of half the input, with status 0.
- **Cause.** `forward_input` in crates/cli/src/launch/nodes/ssh.rs has `read(..).unwrap_or(0)`.
- **Fix.** One function reads the command's input in all modes. An error stops the job once the program has read all that came before it. An input that can never be read, as under `nohup`, fails in the program as it would natively.
- **Test.** `an_error_in_the_input_is_no_end_of_it` in `tests/tests/command/remote.rs`.
