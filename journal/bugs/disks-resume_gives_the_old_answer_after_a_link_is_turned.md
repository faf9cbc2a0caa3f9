# `--resume` gave the old answer after the link that an argument names was turned

- **Found by** an independent test of `--resume`.
- **Showed as** the old model's answer, with status 0.
- **Cause.** Only the link's target was kept.
- **Fix.** The checkpoint has where each argument led, and what that name leads to now is compared too, unless the job has turned a link on the way. An independent test of the first fix found that it forgot a link that was turned while the job ran, and refused the job's own turn of a folder's link.
- **Test.** `a_turned_link_is_named_but_no_variable_that_is_only_a_word_of_the_interpreter` in `tests/tests/disk/premises.rs`.
