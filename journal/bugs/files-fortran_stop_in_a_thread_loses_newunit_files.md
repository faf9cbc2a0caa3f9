# A thread's `STOP` left `NEWUNIT` files empty

- **Found by** an independent test of files and output.
- **Showed as** an empty file and status 0.
- **Cause.** `main`'s process called `FLUSH()`, which passes over negative units.
- **Fix.** [The one ending](../721-one-ending.md) runs libgfortran's own destructors in `main`, once all threads have halted.
- **Test.** `a_fortran_stop_in_any_thread_closes_every_unit` in `tests/tests/threads/endings.rs`.
