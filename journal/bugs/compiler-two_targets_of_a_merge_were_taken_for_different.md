# With GCC, two targets of a merge were taken for different words

- **Found by** the model that mended the prover, by trying what that still trusted.
- **Showed as** 9 for 6, with status 0, from a combiner that loads two elements before it stores either, when their indices are equal.
- **Cause.** Only the compiler's own merges have a different variable for each target.
- **Fix.** Such targets must be known apart, as in a `critical` ([3320](../3320-what-a-merge-may-load.md)).
- **Test.** `posted_twins.c`, in `a_combiner_that_loads_what_it_updates_takes_the_lock`.
- **Cost.** A reduction of several variables takes the lock if GCC has interleaved their merges and their distance is unknown. No yardstick has one.
