# `status` said that every copy was in place while a machine was cut off

- **Found by** an independent test of machines' failures.
- **Showed as** `under_replicated` at 0 for the whole failure timeout.
- **Cause.** A node counted as responding if its launcher could reach it over ssh.
- **Fix.** It must also have heard from a majority of the voters in the last ten ticks.
- **Test.** `a_machine_knows_that_it_is_cut_off_long_before_its_lease_ends` in `crates/protocol/src/membership/tests/stories.rs`.
