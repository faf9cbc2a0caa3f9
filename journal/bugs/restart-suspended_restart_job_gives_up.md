# Under `restart`, a job that is suspended for over 30 s dies on waking, and loses its checkpoint

- **Found by** an independent test of `restart`.
- **Showed as** the title says. Ctrl-Z, half a minute, and `fg`; or anything else that stops all of a job at once, as Slurm's suspend does.
- **Cause.** `beat` in crates/cli/src/launch/restart/warden.rs keeps `deadline` on the clock, 30 s after it last heard a majority. On waking, every beat is old and the deadline has passed, so it gives up in its first turn, before anyone can answer. Nodes count only the ticks that they were awake for (`LocalMember::tick`), and survive the same pause.
- **Fix.** A warden counts as silence only time for which it was awake. So a job that is suspended as a whole neither gives up nor goes back.
- **Test.** `a_job_that_restarts_takes_no_harm_from_being_suspended` in `tests/tests/command/surroundings.rs`.
