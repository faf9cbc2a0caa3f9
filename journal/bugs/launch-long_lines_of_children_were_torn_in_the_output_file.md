# The long lines of a threads program's children were torn in the output file

- **Found by** an independent test of the change to pipes.
- **Showed as** about 550 mixed lines of 4,000, with status 0, when four children wrote lines of 10,000 bytes.
- **Cause.** The job's output was a pipe. When that is full, the kernel splits a write of over 4,096 bytes, and lets another writer in.
- **Fix.** Before the first child, `main` asks the command for the file itself, as it does for a seek, and children inherit that. It costs one exchange with the command.
  As on one machine, a child's `>/dev/stdout` then empties the file. Over ssh and under `restart` the file cannot be had, and a case remains.
- **Test.** `the_long_lines_of_children_stay_whole` in `tests/tests/threads/output_file.rs`.
