# A rank's processor time ran backwards when the job went back

- **Found by** an independent test of `restart`.
- **Showed as** a later `clock` or `getrusage` that was less than one from before the checkpoint.
- **Cause.** The checkpoint kept the time, but only a threads program's calls had it added.
- **Fix.** So have a rank's.
- **Test.** `a_ranks_processor_time_goes_on_after_a_restart` in `tests/tests/revival.rs`.
