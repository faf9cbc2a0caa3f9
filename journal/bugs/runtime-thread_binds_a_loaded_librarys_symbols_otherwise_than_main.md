# A thread bound a library's symbols otherwise than `main`

- **Found by** an independent test of libraries.
- **Showed as** calls of another library's function, or a lookup error.
- **Cause.** A thread repeated loads in the order in which it used them.
- **Fix.** A global load needs every earlier one that names one of its symbols, and a lazy one is followed by the global ones.
- **Test.** `plugins_are_bound_alike_in_whatever_order_a_thread_uses_them` in `tests/tests/libraries.rs`.
