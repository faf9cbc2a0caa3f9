# A slow worker or census spoilt a checkpoint

- **Found by** a model that read the code for fixed times.
- **Showed as** "did not stand still in time", on narrow links and on machines that were held up for a second.
- **Cause.** A pause had one second in all, however long its censuses took and whatever the last worker waited for.
- **Fix.** The job waits while there is a sign of progress, up to `--failure-timeout` ([3471](../3471-bounds-that-no-case-had-shown.md)).
- **Test.** `a_thread_whose_pages_take_seconds_to_come_is_waited_for` and `a_machine_that_is_held_up_for_seconds_spoils_no_checkpoint`.
