# `--resume` of a Python job was refused for the pager's variable

- **Found by** an independent test of `--resume`.
- **Showed as** "the variable LESS is not as it was". 0.3.1 compared no variables.
- **Cause.** The interpreter has that word, as the name of a token.
- **Fix.** Of an interpreter's words only those count that begin with `PYTHON`.
- **Test.** `a_turned_link_is_named_but_no_variable_that_is_only_a_word_of_the_interpreter` in `tests/tests/disk/premises.rs`.
