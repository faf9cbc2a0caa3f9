# A timed lock gave `ETIMEDOUT` for a free mutex

- **Found by** an independent test of lock calls.
- **Showed as** an error after a large fill, with nobody else at the lock.
- **Cause.** The deadline passed during the publication that comes before the acquire.
- **Fix.** A call that is refused well after its deadline has not asked for the lock, and now tries it once.
- **Test.** `a_timed_lock_takes_a_free_mutex_however_long_its_publication_lasts` in `tests/tests/ranks.rs`.
