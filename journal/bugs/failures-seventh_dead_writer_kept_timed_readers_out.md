# The seventh writer that died made timed read locks fail among mere readers

- **Found by** an independent test of failures.
- **Showed as** `ETIMEDOUT` for up to a third of the read locks with a near deadline.
- **Cause.** Writers beyond the sixth were only counted, and a dead one stayed counted.
- **Fix.** Nobody is counted. One name is kept for whoever has the gate, and a writer for whom there is no other is named only there.
- **Test.** `many_dead_writers_keep_no_timed_reader_out` in `ranks.rs`.
