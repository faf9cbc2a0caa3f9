# A moment without a free process ended a job at its next checkpoint

- **Found by** an independent test of `restart`.
- **Showed as** "failed to spawn thread" from every warden, and status 70, while another program of the user's had all that `ulimit -u` allows.
- **Cause.** Each checkpoint read memory on new threads, and `thread::spawn` panics if it gets none. So did about fifty other places in the command.
- **Fix.** All go through `crates/cli/src/threads.rs`. Work that is only shared out is done by the caller. A thread that is needed is waited for, for up to a minute, with a message that names the limit.
- **Test.** `tests/privileged/restart/2_moment_without_a_free_process_ends_the_job_at_its_next_checkpoint`.
