# Once there has been a thread, `fwrite` and `printf` to a redirected standard output never fail

- **Found by** an independent test of files.
- **Showed as** a result that a full disk had cut short, with status 0, from a program that checks every `fwrite`.
- **Cause.** What libc writes within a call is held back and sent at the call's end, or at a synchronisation. The error of that was owed only to `fflush` and `fclose`.
- **Fix.** The call at whose end it happens fails too, or else the next one that prints. Such an `fwrite` gives 0, though some of its bytes may have been written.
- **Test.** `a_call_that_prints_to_a_full_disk_fails` in `tests/tests/threads/libcs_state.rs`.
