# A resumed job found a count without its section, if another rank had added to it

- **Found by** an independent test of `--data`.
- **Showed as** a count of 2 and one result, with status 0.
- **Cause.** A change that could not be taken back just stood.
- **Fix.** Its section's locks are barred ([2140](../2140-what-a-resume-may-take-back.md)).
- **Test.** `a_lock_stays_barred_in_later_jobs_until_it_is_set_up_anew` and `a_change_whose_old_value_is_not_known_bars_the_lock_too` in `tests/tests/faults/cuts.rs`.
