# A worker that comes back from a checkpoint dies of SIGSEGV if `/etc/ld.so.cache` has another size, as after installing any library

- **Found by** an independent test of `restart`.
- **Showed as** the title says. The cache is one page longer at `--resume` than at the checkpoint; or ranks run on machines whose caches differ, and one is lost. It was first seen by chance, as a package was installed between a stop and its resume. An `LD_LIBRARY_PATH` that names libc's directory, so that the cache is not mapped, does it too.
- **Cause.** The loader maps the cache after `liblockclock.so` and before the other libraries and the first thread's record, so those move. `run` in `crates/preload/src/process/checkpoint/script.rs` checks only the place of `liblockclock.so`. `threads::revive` then uses the new process's `fs`, which points into the old one's overwritten memory. The kernel's `rseq` area and robust list stay at the new addresses too (guessed to matter).
- **Fix.** The new process has the kernel forget its own first record, and then takes the checkpoint's. Every thread registers its robust list and restartable sequences again.
- **Test.** `a_process_comes_back_though_the_loaders_cache_has_grown` in `tests/tests/revival.rs`.
