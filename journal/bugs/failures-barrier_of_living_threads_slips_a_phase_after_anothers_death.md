# A barrier whose users all lived was broken with another, and slipped a phase

- **Found by** an independent test of the five promises.
- **Showed as** `EOWNERDEAD` for one leader only, and then stale reads.
- **Cause.** When all workers were blocked, `Registry::complete_barriers` broke every barrier that had waiters.
- **Fix.** It breaks only the likeliest to be waiting for the dead. One that was broken on that guess fails in every phase until there is a new thread, so none can slip.
- **Test.** `a_barrier_whose_users_all_live_is_not_broken_with_anothers` in `crates/sim/tests/scripted/promises.rs`.
