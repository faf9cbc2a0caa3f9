# Going back hides a producer's last file from one thread, although another has seen that it is done

- **Found by** an independent test of going back.
- **Showed as** a result without that file, with status 0.
- **Cause.** A repeated listing left out the entries that were new. A look at something new ended that on its own machine only.
- **Fix.** Nothing is left out any more ([970](../970-a-listing-shows-what-is-there.md)).
- **Test.** `a_folder_is_listed_again_as_it_is_now` in `tests/tests/restart.rs`.
