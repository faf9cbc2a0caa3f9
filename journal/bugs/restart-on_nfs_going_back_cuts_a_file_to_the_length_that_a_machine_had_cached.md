# On NFS, going back cuts a file to the length that a machine had cached

- **Found by** an independent test of `restart`.
- **Showed as** the title says. A model came back with the length that it had two versions before, with status 0.
- **Cause.** The log took a file's length from the cache of the machine that was about to change it.
- **Fix.** A warden asks the server about a name and its directory before it logs that.
- **Test.** `tests/privileged/restart/1_on_nfs_going_back_cuts_a_file_to_the_length_that_a_machine_had_cached`.
