# `attach` repeats output and ends with 0, if the command has died with the job's first machine

- **Found by** a model that tested how jobs are launched.
- **Showed as** a wrong answer: see the case for its trigger.
- **Cause.** Only two know that output was on offer: the bookmark in that machine's `/tmp`, and `Outlet::offered` of the initiator (crates/protocol/src/restart/outlet.rs), which was on the same machine. The new initiator has no head, so it has offered nothing, and `answer` in crates/warden/src/attachment.rs sends `Up::Offered(0)`. `Head::note_offered` takes that for certainty.
- **Fix.** A warden notes how much output was due when it lost its head. One that follows a lost initiator tells the next head that all of that is in doubt.
- **Cost.** An `attach` without a bookmark may end with 70 though nothing came twice.
- **Test.** `tests/privileged/launch/2_attach_repeats_output_with_status_0_if_the_command_died_with_the_first_machine`.
