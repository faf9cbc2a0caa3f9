# A Python rank that named libc's mutex before it loaded the library lost updates

- **Found by** an independent test of ranks.
- **Showed as** a sum of 100 to 110, of 300, with status 0.
- **Cause.** The rank was stopped only if libc's code took a fault, and an earlier store had opened the page.
- **Fix.** libc's functions that take a lock get [detours](../1810-detours-in-other-files-locks.md), which stop the rank if it lies in a region.
- **Test.** `libcs_own_mutex_stops_the_rank_though_its_page_is_open` in `tests/tests/ranks/loaded_later.rs`.
