# `malloc` fails while nearly all memory lies unused in other threads' stocks

- **Found by** CI, where `a_thread_that_ends_gives_back_every_block_that_it_has_freed` failed once.
- **Showed as** a null from `malloc` under `--memory 4M`, with four blocks of 28 KB in use.
- **Cause.** Each batch that a thread takes is twice its last, and could be all that was left. Four threads that reached 1 MB together had it all.
- **Fix.** A batch is at most a sixteenth of what is left. Near the limit, threads go to the depot more often.
- **Test.** The same test in `tests/tests/threads/memory.rs`, which now runs under `--memory 2M` too.
