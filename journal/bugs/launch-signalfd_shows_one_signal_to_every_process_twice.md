# A `signalfd` showed a signal twice if it had been sent to every process

- **Found by** an independent test of the command.
- **Showed as** a count of 2 for one `kill`.
- **Cause.** The descriptor was read without the runtime, which pairs a direct signal with the forwarded one.
- **Fix.** [Its reads are filtered](../1460-a-signalfd-shows-a-signal-once.md).
- **Test.** `a_duplicate_does_not_make_a_signalfd_readable` and `those_for_every_process_are_read_once_from_a_signalfd` in `tests/tests/command/user_signals.rs`.
