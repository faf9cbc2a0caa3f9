# A fresh block died with one machine, since an earlier one there had been marked as scratch

- **Found by** an independent test of the five promises.
- **Showed as** "data was lost" for memory that was never marked.
- **Cause.** A mark lasted for the rest of the job.
- **Fix.** `free` takes the mark back, which waits for a round and sends the pages to their homes.
- **Test.** `a_page_that_is_no_longer_scratch_outlives_its_node` in `crates/sim/tests/scripted/promises.rs`.
