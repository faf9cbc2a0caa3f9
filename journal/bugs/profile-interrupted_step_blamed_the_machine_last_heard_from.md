# An interrupted job's profile blamed the machine that was last heard from

- **Found by** the tests of the suite, on a machine that was short of processor time.
- **Showed as** the advice "the others wait for 127.0.0.1" in `profile::an_interrupted_job_still_shows_its_profile_and_summary`. The profile had 0.66 s of imbalance for each thread, while all waits at barriers together had taken 0.50 s.
- **Cause.** Each node cuts the step that is under way short at its own last update. The thread whose node had reported latest had computed most, and the difference was taken for imbalance, although nobody had come to the barrier.
- **Fix.** Only members that have come to the barrier count as having waited. A thread that never comes is still blamed.
- **Test.** `a_member_that_was_heard_from_for_longer_is_not_slower` in `crates/node/src/profile/episode.rs`.
