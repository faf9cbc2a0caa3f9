# `pthread_mutex_trylock` always gives `EBUSY` for a new mutex at the address of one that an ended thread held

- **Found by** an independent test of lock calls.
- **Showed as** the title says. No fault. A thread ends while it holds a plain mutex, which gets a warning. The memory is then used for a new mutex that is set up by assignment, as `std::mutex` is. Every try fails, until someone makes a blocking call.
- **Cause.** `locks/mutex.rs` refuses a try while `stalled::is_stalled`. The mend for a replaced robust mutex leaves `State::Locked` alone, which has no mark in the mutex.
- **Fix.** A mutex that is left locked is listed with a word of it that is not zero, and is given one if it has none. One that is set up in its place lacks that.
- **Test.** `a_try_takes_a_new_mutex_where_an_ended_thread_left_one_locked` in `tests/tests/threads/failures.rs`.
