# Going back hides a producer's last file from a program that has seen its lock gone

- **Found by** an independent test of going back.
- **Showed as** a result without that file, with status 0.
- **Cause.** A repeated listing left out the entries that were new. Only a look at something new ended that, and not a look in vain.
- **Fix.** Nothing is left out any more ([970](../970-a-listing-shows-what-is-there.md)).
- **Test.** `a_folder_is_listed_again_as_it_is_now` in `tests/tests/restart.rs`.
