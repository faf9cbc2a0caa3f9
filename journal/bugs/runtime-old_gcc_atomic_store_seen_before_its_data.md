# A sequentially consistent store, as GCC before 11 writes it, was seen before its data

- **Found by** an independent test of atomics.
- **Showed as** old data after the flag.
- **Cause.** It is a plain move and then `mfence`. Only the fence trapped, and published both in no order.
- **Fix.** A store that leads straight to a fence traps too, and is ordered first. A plain store in that place pays for that as well.
- **Test.** `a_thread_that_sees_a_flag_by_a_plain_load_sees_what_it_guards` in `tests/tests/threads/atomics.rs`.
