# A rank's second thread that only read a region had saved pages replaced by zeroes

- **Found by** an independent test of the fixes to ranks.
- **Showed as** a few of 400 pages zeroed for every rank, with status 0. With `mprotect`, the reader saw zeroes.
- **Cause.** A page was mapped accessible some system calls before it was armed or filled. A load in between made it a page of zeroes, which was taken for the copy, and the unlock saved the difference.
- **Fix.** In a rank that has ever had a second thread, a page is mapped closed and opened last. Without `userfaultfd`, a copy is filled elsewhere and moved in. See [790](../790-what-a-ranks-other-threads-can-see.md).
- **Test.** `a_thread_that_only_reads_changes_nothing` in `tests/tests/ranks.rs`.
