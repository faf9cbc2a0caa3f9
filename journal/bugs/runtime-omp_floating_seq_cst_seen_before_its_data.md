# A floating-point `omp atomic seq_cst` was seen before its data

- **Found by** an independent test of atomics.
- **Showed as** old data after the flag.
- **Cause.** Every floating-point update in an OpenMP program was taken for relaxed. One just before a barrier was not even published until all had come there.
- **Fix.** The first of a run is ordered, and a longer run is shown all at once ([740](../740-openmp-without-guesses.md)). A run takes up to three more round trips.
- **Test.** `floating_updates_are_seen_after_what_was_written_before_them` in `tests/tests/openmp.rs`.
