# `strlen` of a constant string waits for a held-back write beside it, and the job is stopped as a deadlock

- **Found by** an independent test of held-back writes.
- **Showed as** the title says. Under `continue` a thread counted a visit under a mutex, and waited there for a helper that read only the constant name beside the count.
- **Cause.** libc's string functions load 16 to 64 bytes at once, also beyond their string, and a watched instruction waits for all that it loads.
- **Fix.** On a page with held-back bytes, the commonest string functions are begun again in bytewise versions (entry 795). Entry 820 has replaced that with a rule for all functions.
- **Test.** `string_functions_wait_for_held_back_bytes_of_their_string_and_not_for_its_neighbours` in `tests/tests/threads/failures.rs`.
