# Going back hides files from a later listing, which the job had never made before

- **Found by** an independent test of going back.
- **Showed as** too small a count, with status 0.
- **Cause.** A repeated listing left out the entries that were new. That waited for the same thread to list the folder, however much later.
- **Fix.** Nothing is left out any more ([970](../970-a-listing-shows-what-is-there.md)).
- **Test.** `a_folder_is_listed_again_as_it_is_now` in `tests/tests/restart.rs`.
