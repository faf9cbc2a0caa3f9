# A filter that a thread starts on the standard input reads an empty file

- **Found by** an independent test of files and standard streams.
- **Showed as** the title says. The job's input has 1000 lines. A reader thread calls `popen("cat", "r")`, as one would with `gzip -dc`. Every call succeeds, and the thread reads 0 lines. So the program computes on no data. It is silent: status 0, no message. The control makes the same calls in `main`. The script also tries `fopen("/dev/stdin", "r")`, which has been mended.
- **Cause.** Only calls on descriptor 0 are forwarded to `main`. The thread's process has an empty file there, which is what a child gets.
- **Fix.** On `main`'s machine the child is handed the input itself. On another, its read stops the job if there was input to be had ([entry 840](../840-what-a-child-inherits.md)).
- **Test.** `a_threads_child_inherits_mains_descriptors` in `tests/tests/threads/endings.rs`. For two machines, `tests/privileged/files/2_threads_child_on_another_machine_lacks_mains_descriptors`.
