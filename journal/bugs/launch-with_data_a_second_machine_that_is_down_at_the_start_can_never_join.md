# With `--data`, a second machine that is down at the start can never join, and `add` waits for ever

- **Found by** a model that tested how jobs are launched.
- **Showed as** a hang: see the case for its trigger.
- **Cause.** After the first failed login, `is_terminated` in crates/warden/src/head.rs takes all events of the next 300 ms and drops them, among them the second machine's `Event::Closed`. So `Changes::note_closed` is never called for it, and it stays in `connected`. `try_lost_machines` passes it over, and `handle_request` sends `Down::Join` to a connection that has ended.
- **Fix.** The head sleeps and then reads the flag that SIGTERM sets, so it takes no event without handling it.
- **Cost.** None.
- **Test.** `tests/privileged/launch/2_with_data_a_second_machine_that_is_down_at_the_start_can_never_join`.
