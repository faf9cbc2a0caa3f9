# A command that a thread starts does not inherit main's descriptors, and the job does not stop

- **Found by** an independent test of children.
- **Showed as** the title says. `main` opens a file, and a thread calls `system("echo c >&3")`, or `system("cat /dev/fd/3 | sort >sorted")`. The first line is never written. The second command gives status 0 and an empty file. Only the shell or `cat` complains, and the job's status is 0.
- **Cause.** `crates/preload/src/process/children.rs` and `child.rs` refuse only a `dup2` of another's descriptor. A descriptor that is simply inherited is not in that thread's process.
- **Fix.** On `main`'s machine the child is handed `main`'s files. The use of a pipe or a socket, or of any file on another machine, stops the job ([entry 840](../840-what-a-child-inherits.md)).
- **Test.** `a_threads_child_inherits_mains_descriptors` in `tests/tests/threads/endings.rs`. For two machines, `tests/privileged/files/2_threads_child_on_another_machine_lacks_mains_descriptors`.
