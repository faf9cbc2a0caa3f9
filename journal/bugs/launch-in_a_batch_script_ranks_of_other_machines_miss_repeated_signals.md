# In a batch script, SIGUSR1 that is sent three times reaches rank 0 three times, and the ranks of other machines once

- **Found by** a model that tried to break a new fix.
- **Showed as** wrong answer: see the case for its trigger.
- **Cause.** `pass_on` in crates/launch/src/allocation/parent.rs sends SIGUSR1 and SIGUSR2 to the first task alone. The other machines treat that as a signal to one `--host-index` command: they wait 2 s for a copy of their own, and count all that come within that time as one.
- **Fix.** The first task marks the command's signals as the whole job's. Other machines pass each of those on at once.
- **Test.** `tests/privileged/launch/2_in_a_batch_script_ranks_of_other_machines_miss_repeated_signals`.
