# `ftell(stdout)` gives -1 although the output is a file

- **Found by** an independent test of files and standard streams.
- **Showed as** the title says. The job's output is redirected to a file, and `main` prints 7 bytes and calls `ftell`. The control opens a file by name.
- **Cause.** The output is a socket, and `before_seek` in `crates/preload/src/services/streams/seeks.rs` lets a seek of 0 from the present place fail.
- **Fix.** At the first `lseek` on the output, `main` asks the command for the file itself, and writes there from then on. So seeks work too. That cannot be done over ssh, nor under `restart` or `--tag-output`, where the command must see every byte, and it is not done for ranks.
- **Test.** `the_standard_streams_are_what_the_command_was_given` in `tests/tests/threads/endings.rs`.
