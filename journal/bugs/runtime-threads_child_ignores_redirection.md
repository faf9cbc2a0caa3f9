# A thread's child writes to the job's output, although `main` has redirected that to a file

- **Found by** an independent test of children.
- **Showed as** the title says. `main` redirects descriptor 1, and a thread calls `system("echo ...")`. The file stays empty. The control calls it in `main`.
- **Cause.** The child had the streams of its thread's process, and `services/output/mod.rs` only warned.
- **Fix.** On `main`'s machine the child is handed the file itself. On another, what it writes is carried there ([entry 840](../840-what-a-child-inherits.md)).
- **Test.** `a_threads_child_inherits_mains_descriptors` in `tests/tests/threads/endings.rs`. For two machines, `tests/privileged/files/2_threads_child_on_another_machine_lacks_mains_descriptors`.
