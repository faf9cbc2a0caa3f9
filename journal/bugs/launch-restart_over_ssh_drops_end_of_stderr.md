# Under `restart` over ssh, the end of standard error is dropped if its reader is a little slow

- **Found by** an independent test of the launcher.
- **Showed as** the title says. `lockclock run --hosts ... --on-failure restart -- program 2>&1 | less`, or any reader that is behind when the job ends. There is no fault. The last lines are the ones that go, and those are where a program says why it failed. It is silent: status 0, with about 1,000 of 1,800 lines, the last of them cut short.
- **Cause.** `start` in crates/cli/src/launch/restart/head.rs copies each ssh's standard error on a thread that nobody joins. `follow` returns 300 ms after the end, `end_descendants` kills ssh, and the process exits. By the source, a stall of one connection does the same.
- **Fix.** The head waits until the errors of the last incarnation's machines have ended, and does not count time in which it waits for their reader.
- **Test.** `a_slow_reader_gets_everything_and_the_programs_status` in `tests/tests/command/remote.rs`.
