# After a restart of ranks, a library's constructor runs again and wipes results from before the checkpoint

- **Found by** an independent test of `restart`.
- **Showed as** the title says. A rank's library opens a file with "w" in its constructor. The rank appends a line, checkpoints pass, and a node is killed. The line is gone. The control kills nothing.
- **Cause.** A revived rank is started afresh and overwrites itself only after constructors have run (`crates/preload/src/process/checkpoint/rank.rs`), so their calls are neither held back nor undone.
- **Fix.** A rank's libraries have their constructors withheld, as a threads program's do. They run once the warden sees their calls, and never in a process that is brought back.
- **Test.** `a_ranks_libraries_are_constructed_once` in `tests/tests/revival.rs`.
