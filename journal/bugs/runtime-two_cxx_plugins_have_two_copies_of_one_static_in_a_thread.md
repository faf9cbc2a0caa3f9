# Two C++ plugins had two copies of one static in a thread

- **Found by** an independent test of libraries.
- **Showed as** a counter that gave numbers twice.
- **Cause.** A thread loads only what it uses, so it bound a unique symbol to the second plugin's copy.
- **Fix.** A load needs every earlier one that has one of its unique symbols. Threads may so load more.
- **Test.** `plugins_are_bound_alike_in_whatever_order_a_thread_uses_them` in `tests/tests/libraries.rs`.
