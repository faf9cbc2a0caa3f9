# A lost ssh connection was sometimes noticed only at the failure timeout

- **Found by** a test that was now and then slow.
- **Showed as** a job that stood for 60 s before it failed, in about one run of ten.
- **Cause.** By reading: the first worker's output can overtake the news of its start. The command then did not know that the machine had had a worker.
- **Fix.** Until it has heard of that start, the loss of the first machine counts as that worker's death.
- **Test.** None shows the race at will. `a_lost_connection_is_no_end_of_the_input` in `tests/tests/command/remote.rs` takes this path now and then.
