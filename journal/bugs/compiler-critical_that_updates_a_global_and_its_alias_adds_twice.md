# With GCC, a `critical` that updates a global and its alias makes both updates, where natively one overwrites the other

- **Found by** a model that tried to break a new fix.
- **Showed as** wrong answer: see the case for its trigger.
- **Cause.** The proof took two different symbols for different words.
- **Fix.** A symbol that the listing defines as another's alias is apart from nothing, so the section takes its lock.
- **Test.** `tests/privileged/compiler/3_critical_that_updates_a_global_and_its_alias_adds_twice`.
