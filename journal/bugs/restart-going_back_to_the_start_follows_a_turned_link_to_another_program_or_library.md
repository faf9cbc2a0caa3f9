# Going back to the start followed a turned link to another program or library

- **Found by** an independent test of `restart`.
- **Showed as** the next release's answer, with status 0.
- **Cause.** The program and its libraries were checked under their real names, and then looked for under those that lead through links.
- **Fix.** `main` and each rank tell the warden of those links as they start. A file that has appeared earlier in a search path is still not noticed, like any other that was looked for in vain.
- **Test.** `a_link_to_the_program_that_has_been_turned_is_not_followed_again` in `tests/tests/restart.rs`.
