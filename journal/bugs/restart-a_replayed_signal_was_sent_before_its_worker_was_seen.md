# A replayed signal was sent to a worker whose board had not been looked at

- **Found by** CI, in `replayed_signals::one_that_was_handled_waits_until_the_program_is_ready_again`.
- **Showed as** a SIGINT that the program had handled and did not get again after going back. It ignored SIGINT at its start, as a script's background command does.
- **Cause.** The warden copies the boards, and takes the lock of its state only afterwards. A worker that began in between had no entry in the copy, was taken to be ready, and the kernel discarded the signal. With 200 ms of delay in the greeting and 600 ms after the copy, the test failed at once, with CI's very output.
- **Fix.** A running worker that the copy lacks gets nothing until the next look. With the same delays the test passes.
- **Test.** The same one, which meets the gap only rarely.
