# A diff that had been overtaken was taken for a race

- **Found by** the simulator, in about one seed of 300, once writers with stale copies had become common.
- **Showed as** a data race that was named in a race-free program.
- **Cause.** Such a writer tells the page's owner what it wrote over. On a mesh, a third node's store from after the barrier reached the owner first, so the owner had something else there.
- **Fix.** A diff that has been overtaken proves nothing (`page/user/update.rs`).
- **Test.** `a_store_that_overtakes_a_stale_writer_s_diff_is_no_race`, with its planted bug.
