# A variable's name was found within a word

- **Found by** a model that tested the disks.
- **Showed as** a refusal for `DATE`, since the program prints `UPDATED`.
- **Cause.** Any four bytes or more counted as the name, anywhere.
- **Fix.** In a script it must be a whole word, and in a C program the end of one. Programs with marks of Rust, C++ or Fortran are searched as before, since their strings have no gaps.
- **Test.** `a_longer_one_is_sought_within_words_only_where_strings_have_no_gaps`.
