# A resume mixed an old and a corrected model

- **Found by** a model that tested the disks.
- **Showed as** an image of 2000 where the models give 1500 and 2500.
- **Cause.** An input was dropped from the premises once it was read again. So was one that was hidden, young, touched or beyond the first 1,000, and none was noted after a child had run.
- **Fix.** Each stays a premise until it is seen to change ([3201](../3201-whatever-was-read.md)).
- **Test.** `an_input_counts_though_it_is_read_again_or_hidden_or_young_or_one_of_many_or_follows_a_child`.
- **Cost.** To edit a control file between two runs needs `LOCKCLOCK_TRUST_FILES=1`.
