# A shortened standard output got zeroes after going back

- **Found by** an independent test of `restart`.
- **Showed as** later lines behind the file's old end, with zeroes between, and status 0.
- **Cause.** How far the spool had been shown, which pieces were kept and whether the program had sought were all guessed from the restored spool.
- **Fix.** Each checkpoint records them, in its last `Rewrite`.
- **Test.** `though_the_program_had_shortened_it`.
