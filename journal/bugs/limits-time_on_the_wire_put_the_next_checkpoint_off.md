# A checkpoint's time on the wire put the next one off for minutes

- **Found by** a model that tested the limits of size.
- **Showed as** 70 s of work at risk, for pauses of 0.1 s.
- **Cause.** The job waited 33 times an attempt's whole length, with no upper limit.
- **Fix.** The wait ends early enough for the next to be whole when the last is a minute old. See [3283](../3283-bounds-on-the-interval-and-on-output.md).
- **Test.** `tests/privileged/limits/2_time_on_the_wire_…`.
- **Cost.** A job whose attempts take over 2 s sends more often, which slows one that needs the network itself.
