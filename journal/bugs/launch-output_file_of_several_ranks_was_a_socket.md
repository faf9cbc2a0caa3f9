# The output file of several ranks was a socket

- **Showed as** a header that stayed empty, with status 0: the program filled it in only if `fstat` found a file. So it was with `--tag-output`.
- **Fix.** `fstat` finds a file, and the first use of an offset stops the job ([1450](../1450-an-output-file-behind-a-socket.md)).
- **Tests.** `tests/tests/command/output_file.rs`.
