# Jobs that started together took the same port

- **Found by** CI, where a `restart` job failed to start once in some thousands.
- **Showed as** status 1 and "cannot listen at 127.0.0.2:10785", though no `--port` had been given.
- **Cause.** A job that restarts tried its random ports, let go of them, and had its wardens bind them later. It also lets go of its nodes' ports at every restart. Another job could choose them in either gap.
- **Fix.** A command that chooses ports claims them by an abstract socket's name: a `restart` job for its whole life, and any other until its nodes listen. Other programs know nothing of the claim, and can still take a port in such a gap, which stops the job with the reason.
- **Test.** `jobs_that_start_together_choose_different_ports` in `tests/tests/command/surroundings.rs`.
