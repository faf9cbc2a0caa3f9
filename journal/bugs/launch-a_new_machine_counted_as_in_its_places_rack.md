# A new machine counted as in the rack of the one that left

- **Found by** a model that tested changes of machines.
- **Showed as** status 70 after the loss of one rack, which had both copies of some shares.
- **Cause.** A warden took its rack from its place in the first list of hosts.
- **Fix.** It takes it from its own host (`Setting::rack_of`). One that is added without a rack is looked up in the first list.
- **Test.** `tests/privileged/launch/3_machine_that_is_added_from_another_rack_counts_as_in_the_rack_of_the_one_that_left`.
- **Cost.** None.
