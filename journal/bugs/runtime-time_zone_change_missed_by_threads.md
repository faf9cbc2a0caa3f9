# Threads missed a change between zones with the same winter offset

- **Found by** an independent test of threads programs.
- **Showed as** a time in July that was an hour off.
- **Cause.** Only the offset was compared.
- **Fix.** `tzset` notes the value of `TZ` too.
- **Test.** `a_plain_mutex_hands_over_what_its_holder_has_set_for_the_process` in `tests/tests/threads.rs`.
