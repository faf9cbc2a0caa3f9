# With `--data`, `attach` loses the status of a job that has ended, if one of its machines is down

- **Found by** a model that tested how jobs are launched.
- **Showed as** a broken promise: see the case for its trigger.
- **Cause.** When a login fails, `Head::handle` in crates/warden/src/head.rs calls `is_terminated`, only with `--data`. That takes all events of the next 300 ms from the head's channel, and drops those that are not SIGTERM. The other wardens are called just when the last login has failed, so their `Up::Members`, `Up::Ended`, `Gone` and `Closed` fall into that time. The same cause has the case "with `--data`, a second machine that is down at the start can never join". A terminal's kept output, and `Up::Offered`, can be dropped likewise.
- **Fix.** The head sleeps and then reads the flag that SIGTERM sets, so it takes no event without handling it.
- **Cost.** None.
- **Test.** `tests/privileged/launch/2_with_data_attach_loses_the_jobs_status_if_one_machine_is_down`.
