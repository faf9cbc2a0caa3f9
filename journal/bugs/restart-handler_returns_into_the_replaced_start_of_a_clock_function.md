# Under another kernel, a handler returned into the replaced start of a clock's function

- **Found by** `tests/privileged/restart/3_clock_reads_wrong_under_other_kernel`, which failed in about one run of four.
- **Showed as** SIGSEGV in a thread that had come back under another release of Linux.
- **Cause.** The warden puts a system call over the first eight bytes of each function of the vDSO. A handler that had interrupted one within those returned into the middle of an instruction.
- **Fix.** If those bytes have changed while a handler ran, the function's pushes are taken back and it begins again. That covers the usual prologues: `endbr64`, pushes and a frame pointer. With any other the thread still crashes.
- **Test.** That case, unchanged, and `a_function_whose_start_is_replaced_during_a_handler_begins_again` in `crates/lockclock/src/runtime/prologue.rs`.
