# A machine that has lost its power cannot be replaced by `add`, and `drain` of it waits for ssh's timeout

- **Found by** a model that tested the operator's tools.
- **Showed as** a hang: see the case for its trigger.
- **Cause.** `make_room_for` in crates/warden/src/head/changes.rs takes a place for vacant only if its connection has closed, and `handle_request` sends `Down::Leave` into that connection and awaits the answer. The head does not know which machines the job has gone on without.
- **Fix.** The head hears which machines run the job. For `add` and `drain` it hangs up on another that has been silent for 3 s.
- **Cost.** None.
- **Test.** `tests/privileged/launch/2_machine_that_has_lost_its_power_cannot_be_replaced_for_eleven_minutes`.
