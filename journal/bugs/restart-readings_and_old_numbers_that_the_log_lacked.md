# Readings and old numbers that the log lacked

- **Found by** trying the clauses of LIMITS.md.
- **Showed as** status 0 with an edited input's new value, or with a child that missed the program or its file.
- **Cause.** With `--data` a reading waited for 40 ms, a load from a mapping was no reading, and children saw real inodes and ids.
- **Fix.** See [2851](../2851-four-things-that-going-back-did-not-know.md).
- **Test.** `mapped_inputs` and `watched_children` in `tests/tests/revival`, and three privileged cases of `restart`.
