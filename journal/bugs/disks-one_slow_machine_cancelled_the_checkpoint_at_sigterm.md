# One slow machine cancelled the checkpoint at SIGTERM

- **Found by** sending SIGTERM to `snapshots`, with 38 GB on 64 machines, during its first checkpoint.
- **Showed as** "stopped at checkpoint 0". The attempt under way was cancelled after 2.3 s of sending, where such attempts took 13 s and 20 were left. The next missed the deadline.
- **Cause.** Each sender judged its pace by 2 s, and any one's verdict ends the attempt. That is inferred from the time.
- **Fix.** A pace is judged by no less than a third of the time that is left.
- **Test.** `only_what_cannot_be_whole_in_time_is_given_up`.
