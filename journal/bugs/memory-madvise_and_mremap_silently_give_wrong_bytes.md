# `madvise` and `mremap` left the wrong bytes

- **Found by** an independent test of the memory model.
- **Showed as** a private file mapping that kept its changes after `MADV_DONTNEED`, an initialised global that became zero, two kinds of advice that did nothing, and a page's tail that `mremap` dropped.
- **Cause.** Only `MADV_DONTNEED` was followed, and only as if all memory were anonymous. `mremap` copied the length that it was given, and not whole pages.
- **Fix.** Such pages are read from their file again, `MADV_REMOVE` and `MADV_DONTNEED_LOCKED` clear, and whole pages are copied. A private mapping whose file has lost its name, or over which something else has been mapped, still keeps its changes.
- **Test.** `madvise_and_mremap_leave_the_bytes_that_linux_does` in `tests/tests/threads/memory.rs`.
