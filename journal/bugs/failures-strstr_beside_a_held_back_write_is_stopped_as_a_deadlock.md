# `strstr` in a constant string waits for a held-back write beside it, and the job is stopped as a deadlock

- **Found by** an independent test of held-back writes.
- **Showed as** the title says. `--on-failure continue`, no fault. A thread increments `visits` under a mutex, posts to a helper and waits for its answer. The helper reads only the constant `name` of that struct, by `strstr`. After 11 s the job is stopped with 70, for a write that nobody reads. The control has 256 bytes between the two.
- **Cause.** Libc's string functions load whole vectors, also beyond their string, and `operands::of` counts all of a load. `runtime/bytewise.rs` mends that for the commonest nine, at their first load. It does not for the others (`strstr`, `strcpy`, `strspn`), nor for a string that begins in the last bytes of a page or on the page before. Without AVX-512 it misses `strrchr`, and without AVX2 `strnlen`.
- **Fix.** The rest of the function is emulated with the old bytes and with the new, and goes on if both end alike (entry 820). The list of functions is gone. A hand-over now sends the values to every node.
- **Test.** `no_string_function_waits_for_the_neighbours_of_its_string` in `tests/tests/threads/failures.rs`.
