# A store over held-back bytes was made twice, and undid a saved write

- **Found by** an independent test of a mend of `continue`.
- **Showed as** a word with its earlier value, with no fault.
- **Cause.** That mend showed the store before it was stamped, and made it again if the word had changed meanwhile.
- **Fix.** The mend was undone, since its own bug takes a kill. That is a known bug again.
- **Test.** `tests/privileged/failures/1_store_over_held_back_bytes_is_made_twice_and_undoes_a_saved_write`.
