# Going back follows a link that has been turned, and overwrites the next job's results

- **Found by** an independent test of going back.
- **Showed as** both jobs' results lost, with status 0.
- **Cause.** Only the resolved names of outputs were logged.
- **Fix.** The links in every name that is changed, entered, opened or read as a link are recorded, and one that another program has turned stops the job before any file is touched ([971](../971-inputs-where-they-are-read-again.md)).
- **Test.** `a_link_that_has_been_turned_is_not_followed_again` in `tests/tests/restart.rs`.
