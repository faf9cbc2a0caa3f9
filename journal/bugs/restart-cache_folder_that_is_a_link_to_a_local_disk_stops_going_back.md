# A `.cache` that is a link to a local disk kept the job from going back

- **Found by** an independent test of how inputs are compared.
- **Showed as** status 70 for a sound job, after a machine had died.
- **Cause.** Only the name that the link leads to was searched for a cache's folder.
- **Fix.** The name that the program gave is searched too.
- **Test.** `tests/privileged/restart/2_cache_folder_that_is_a_link_to_a_local_disk_stops_going_back`.
