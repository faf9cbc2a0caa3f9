# A reading was heard of before it was logged

- **Found by** checking the rule for inputs against its exceptions.
- **Showed as** a job that went back and used an edited input, with status 0, though another thread or a child had printed that it had been read.
- **Cause.** The record waited in the warden for up to 40 ms, and only the reader's own prints sent it sooner.
- **Fix.** Without `--data` it is logged before a thread's next synchronisation, and at once for any other reader ([2590](../2590-readings-and-offsets-that-others-can-hear-of.md)).
- **Test.** `privileged/restart/3_change_to_an_input_is_missed_if_*`.
