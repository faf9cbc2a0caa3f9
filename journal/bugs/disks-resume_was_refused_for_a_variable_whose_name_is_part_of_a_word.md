# `--resume` was refused for a variable whose name is part of a word

- **Found by** an independent comparison with release 0.3.1.
- **Showed as** status 70 for a changed `DATE`, in a program that prints `UPDATED`.
- **Cause.** Any four bytes or more of the program or its scripts counted as the name.
- **Fix.** It must be a whole word, or the end of a string.
- **Left.** Any bytes still count in Fortran and C++ that can ask for variables. Their strings may have no gaps, and a variable that is first asked for after `--resume` would have its old value.
- **Test.** `a_longer_one_counts_within_a_word_only_where_strings_have_no_gaps` in `crates/cli/src/launch/restart/files/premises.rs`.
