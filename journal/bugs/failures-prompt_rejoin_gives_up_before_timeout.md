# A machine that was started again at once gave up before the job could let it in

- **Found by** an independent test of machines' failures.
- **Showed as** status 70 after 60 s, with a failure timeout as long.
- **Cause.** The joiner's patience was fixed.
- **Fix.** It waits two failure timeouts more, once it has seen the job run.
- **Test.** `a_machine_that_starts_again_at_once_outwaits_a_long_timeout` in `crates/protocol/src/membership/tests/stories.rs`.
