# A mapping lacked what a thread had printed to a `stdout` that was redirected to its file

- **Found by** an independent test of files and mappings.
- **Showed as** old bytes in the mapping, with status 0.
- **Cause.** `main`'s process writes threads' output where no trap sees it, and some of it is sent from places that can take no lock.
- **Fix.** Such a write says where in which file it went. The thread notes that, and mappings catch up at the end of its `write` or `fflush`, or before it next synchronises (`unseen.rs`).
- **Cost.** Three more system calls for each write to an output that a program with threads has redirected.
- **Test.** `a_mapping_shows_what_a_thread_prints_to_its_file` in `tests/tests/threads/endings.rs`.
