# The last checkpoint kept a SIGTERM that `sigwait` had taken

- **Found by** an independent test of the fixes to `--data`.
- **Showed as** a resumed job that stopped early, with status 0.
- **Cause.** The signal was kept from handlers and from the pending set, but not from `rt_sigtimedwait`.
- **Fix.** A wait that has taken it from outside passes it to the warden, and is made again. An open `signalfd` puts checkpoints off anyway.
- **Test.** `a_schedulers_sigterm_is_kept_from_its_sigwait_too` in `tests/tests/disk/checkpoints.rs`.
