# A worker could still be saved while it passed SIGTERM on

- **Found by** a second attempt at the bugs of [860](../860-what-sigterm-has-caused.md), whose tests were run against the first.
- **Showed as** a resumed job that stopped itself, or could not bring a worker back.
- **Cause.** The relay held the pause off, but a `sigwait` that had taken the signal did not.
- **Fix.** A `sigwait` for that signal waits for the request too, and raises it again.
- **Test.** `no_worker_is_saved_with_sigterm_in_its_hands` in `tests/tests/disk/checkpoints.rs`. It is a race, which that test finds only now and then.
