# Stores to a mapped output were lost when the job was ended, and its next run skipped them

- **Found by** an independent test of files.
- **Showed as** five of eight shots that were zeroes.
- **Cause.** The command killed the workers at SIGTERM, and only the program's own end wrote mappings back.
- **Fix.** The signal [reaches the program](../1740-signals-that-ask-for-an-end.md), whose end writes them back. For other ends, a write-back [comes before every sign](../1741-signs.md).
- **Test.** `every_kind_of_sign_follows_the_stores` in `tests/tests/threads/mapped_signs.rs`, and the case of this name in `tests/privileged/files`.
