# A worker in a section saw a release store before its data, or never

- **Found by** an independent test of ordered stores.
- **Showed as** an old result behind a new flag, and as a rank that polled under a mutex for ever.
- **Cause.** The sections of ranks, and of threads with `continue`, leave the order off, and so took pages as bypasses. Their worker did not count as a reader of those, and no showing interrupted it.
- **Fix.** A worker whose stores have ever been ordered takes no bypass.
- **Cost.** There a section's first touch of a stray page asks its node twice.
- **Test.** `flags::are_seen_from_within_a_section` in `tests/tests/ranks.rs`.
