# An array that grew by `realloc` all but stood still beyond 256 MB

- **Found by** an independent test of memory.
- **Showed as** 0.2 s for each trace of 6 KB.
- **Cause.** A block beyond the largest class had just the size that was asked for, so every call copied all of it. So did `mremap` of an anonymous mapping, at any size.
- **Fix.** A block that is copied to grow gets an eighth more than it had, if `--memory` allows. A mapping keeps that room as unmapped pages, and grows into any that follow it. Growing a vast block in the depot would waste nothing, but helps no mapping, whose marks lie behind it.
- **Test.** `an_array_that_grows_in_small_steps_is_seldom_copied` in `tests/tests/threads/memory.rs`.
