# Going back follows a link, which the program had given to `realpath`, to the next job's input

- **Found by** an independent test of going back.
- **Showed as** the next job's result, with status 0.
- **Cause.** `readlink` was not recorded, and the name that was opened had no link in it.
- **Fix.** The links in every name that is changed, entered, opened or read as a link are recorded, and one that another program has turned stops the job before any file is touched ([971](../971-inputs-where-they-are-read-again.md)).
- **Test.** `a_link_that_has_been_turned_is_not_followed_again` in `tests/tests/restart.rs`.
