# Look-ahead doubled the memory of interleaved snapshots

- **Found by** running `gradient` on machines with live limits.
- **Showed as** status 70, out of memory, for a job whose snapshots filled three quarters of its machines.
- **Cause.** Each thread's look-ahead borrowed the next thread's share, which took a copy and a twin for each page.
- **Fix.** A worker that fills fresh memory [borrows nothing far ahead](../3462-imaging-jobs-that-fill-their-machines.md).
- **Test.** `a_worker_that_fills_its_share_borrows_little_of_its_neighbours`, with the planted bug `FillingBorrowsAhead`.
