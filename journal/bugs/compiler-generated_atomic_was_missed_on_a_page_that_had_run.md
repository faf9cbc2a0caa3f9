# With `--trust jit`, an atomic was missed on a page that had run

- **Found by** an independent test of trusted code.
- **Showed as** lost updates, with status 0, when threads added a `lock inc` to a writable page on which other code had run.
- **Cause.** A page was searched only when it first ran.
- **Fix.** A harmless page is opened without the right to be written. A store, or a system call that may write there, closes its gate, so it is searched again before it next runs. Each such turn costs two faults and a search.
  A page that stores to itself needs both rights, and one that holds a hot variable would crawl. So the first keeps both, and so does any after 512 turns. Those, and ranks, remain a known case.
  Making all writable code strict was not built: it would stop jobs under `continue` that have no atomic.
- **Test.** `trust::nor_one_that_is_added_to_a_page_that_has_run_and_data_there_does_no_harm`.
