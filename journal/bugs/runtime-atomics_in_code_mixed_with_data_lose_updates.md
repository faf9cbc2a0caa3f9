# Atomics in hand-written code with a table behind it lost updates

- **Found by** an independent test of atomics.
- **Showed as** a sum of 100 for 300.
- **Cause.** A gap between listed functions was dropped whole at its first doubtful byte.
- **Fix.** Such a gap is decoded from each place that something leads to, for as long as it reads as compiled code (`atomics/doubtful.rs`).
- **Test.** `atomics_are_found_in_code_that_is_mixed_with_data_and_the_data_is_left_alone` in `tests/tests/threads/atomics.rs`.
