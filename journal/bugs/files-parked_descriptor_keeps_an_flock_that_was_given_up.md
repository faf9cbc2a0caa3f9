# A parked descriptor keeps an `flock` that the program has given up

- **Found by** an independent test of file locks.
- **Showed as** the title says. The program takes an `flock`, maps the file and closes that descriptor. It uses a record lock on the same file through another, and then unmaps. The `flock` stays until the other descriptor is closed, so whoever waits for it waits on.
- **Cause.** `untie` in `services/mappings/file.rs` parks the mapping's descriptor. That is a duplicate of the program's, so it shares its `flock`.
- **Fix.** A parked descriptor that keeps an `flock` is closed as soon as its process holds no record lock on the file. Until then the `flock` still lasts, since any `close` would drop the record lock.
- **Test.** `an_flock_ends_with_its_mapping_whatever_record_locks_have_been_taken` in `tests/tests/threads/endings.rs`.
