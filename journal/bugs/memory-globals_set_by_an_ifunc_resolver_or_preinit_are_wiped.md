# What a resolver or `.preinit_array` stored in a global was wiped

- **Found by** an independent test of the memory model.
- **Showed as** 0 in `main`, for a global that began as zero.
- **Cause.** The loader runs both before the globals are shared, and only the initialised ones were kept.
- **Fix.** The first worker also keeps each page that has been touched and is not zeroes.
- **Test.** `globals_keep_what_was_stored_before_the_constructors` in `tests/tests/threads/memory.rs`.
