# Going back shows a renamed delivery under neither name

- **Found by** an independent test of going back.
- **Showed as** one shot where two had come, with status 0.
- **Cause.** A repeated listing left out the entries that were new. It could not bring back the old name.
- **Fix.** Nothing is left out any more ([970](../970-a-listing-shows-what-is-there.md)).
- **Test.** `a_folder_is_listed_again_as_it_is_now` in `tests/tests/restart.rs`.
