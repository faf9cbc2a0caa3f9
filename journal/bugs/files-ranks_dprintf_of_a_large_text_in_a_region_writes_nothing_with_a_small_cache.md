# A rank's `dprintf` of a long text in a region wrote nothing

- **Found by** an independent test of files.
- **Showed as** -1 and `EFAULT`, under a small `--cache`.
- **Cause.** libc hands a long string straight to the kernel, and its pages had been closed again.
- **Fix.** A rank's calls are rebound to a stand-in that composes the text first. It is not exported, and is used only where the loader has chosen libc's, so a library's own `dprintf` stays.
- **Test.** `a_long_text_in_a_region_is_printed_whole` in `tests/tests/ranks.rs`.
