# A named semaphore between ranks passed no write on

- **Found by** a reading of the code.
- **Showed as** a count of 56 for 150, with status 0.
- **Cause.** It lies in private memory, and so was libc's alone.
- **Fix.** Its post publishes, and its wait shows what has been published (`locks/named.rs`).
- **Left.** In a rank with several threads, or in a handler, it does neither: the call could wait behind the one that the post was to end. File locks pass nothing on either, which is a known bug.
- **Test.** `files::a_named_semaphore_passes_writes_on` in `tests/tests/ranks.rs`.
