# A log that nothing had harmed was called damaged

- **Found by** one run of `it_catches_up_unless_the_disk_is_another_job_s`, on unreleased work.
- **Showed as** "segment 1 is bad", and a job that could not be resumed without a second folder.
- **Cause.** In that work a copy could take back a change that was on its disk, and then logged it again. No release has that code ([1721](../1721-a-change-logged-twice.md)).
- **Fix.** A node asserts that it logs each change once, in order, after its copy's seed. Each kind of damage has its own message.
- **Test.** `a_machine_that_joins_while_disks_are_busy_leaves_every_log_readable`, `each_kind_of_damage_has_its_own_message`, and the simulator's replay of each record as it is written.
