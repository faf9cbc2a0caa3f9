# A signal just before a drain came twice, or never

- **Found by** a model that tested changes of machines.
- **Showed as** a handler that ran twice or not at all, in one try of five.
- **Cause.** Each warden guessed by its own loop's turn which checkpoint had a signal.
- **Fix.** The warden that passes it on logs that at each cut ([3361](../3361-checkpoints-say-which-signals-they-have.md)).
- **Test.** `tests/privileged/launch/3_signal_just_before_a_drain_of_mains_machine_comes_twice_or_never`.
- **Cost.** At most 256 small records for each machine and checkpoint, in a job that has had signals.
