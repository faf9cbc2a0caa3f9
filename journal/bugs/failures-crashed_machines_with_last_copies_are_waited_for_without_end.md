# Two crashed machines that had every copy of a shard could be waited for without end

- **Found by** the simulator (`288 --halos`, at the time). It came with the wait for last copies, so 0.3.0 does not have it.
- **Showed as** a job that neither went on nor stopped with "data was lost", and that did not take the restarted machines back.
- **Cause.** The leader began its 30 s anew whenever no majority of the voters named a node as silent. When the voters that are left
  are a bare majority, one late report is enough for that.
- **Fix.** A wait that has begun ends only when the leader hears those machines again, or they are gone. It costs nothing.
- **Test.** `last_copies_are_given_up_though_the_voters_are_sometimes_late` in `crates/sim/tests/scripted/promises.rs`. The planted bug `PatienceBeginsAnew` is the old rule.
