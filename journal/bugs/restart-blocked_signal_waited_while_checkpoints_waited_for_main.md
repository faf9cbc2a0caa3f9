# A signal that `main` had blocked was not taken while checkpoints waited for `main`

- **Showed as** a hang of minutes under a short `--checkpoint-every`, when `main` read another thread's pipe.
- **Cause.** Each attempt waited a second for `main`, and the next began an interval later. So the other thread nearly always stood still, with all signals blocked, when the signal was offered.
- **Fix.** After such an attempt the job runs for a second, which is longer than the time between two offers. That also lets any thread get on for which `main` is waiting. To accept a signal within a pause would let it travel while both processes are saved.
- **Test.** `revival::pauses::one_that_main_has_blocked_is_taken_while_each_checkpoint_waits_for_main_in_vain`.
