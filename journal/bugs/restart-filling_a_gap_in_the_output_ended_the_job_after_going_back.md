# Filling a gap in standard output ended the job after going back

- **Found by** an independent test of `restart`.
- **Showed as** a stop with 70, "too far back".
- **Cause.** How far the spool had been shown, which pieces were kept and whether the program had sought were all guessed from the restored spool.
- **Fix.** Each checkpoint records them, in its last `Rewrite`.
- **Test.** `though_it_had_gaps_at_the_checkpoint`.
