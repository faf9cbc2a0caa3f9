# `setrlimit` of 2 GB on the address space or the data makes the runtime panic

- **Found by** an independent test of threads programs.
- **Showed as** the title says. The program sets `RLIMIT_AS` or `RLIMIT_DATA` to 2 GB, and uses 10 MB. The job ends with "panicked ... Cannot allocate memory" and SIGABRT. The control sets no limit.
- **Cause.** The limit counts the runtime's reserved address space, so its next `mmap` fails (`crates/sys/src/pages/mod.rs`).
- **Fix.** When the runtime finds no memory under such a limit, the job stops with 70 and names the limit. The program still cannot run under it.
- **Test.** `a_limit_on_address_space_is_named_when_it_strikes` in `tests/tests/threads/libcs_state.rs`.
