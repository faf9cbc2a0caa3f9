# A program's limit on its address space sometimes ends the job with glibc's words, and not with the reason

- **Found by** `a_limit_on_address_space_is_named_when_it_strikes`, which failed now and then on a busy machine.
- **Showed as** "Fatal glibc error: failed to register TLS destructor: out of memory", in 2 of 600 runs on two crowded cores.
- **Cause.** A thread of the runtime's was still beginning when the program set the limit. libc aborts if it cannot allocate there, and only a panic was explained. The explanation also allocated.
- **Fix.** An abort with `ENOMEM`, or a thread that cannot be started, names the limit too. The limit is noted before it is set, and the message needs no memory.
- **Test.** `an_abort_for_want_of_memory_names_the_programs_limit` in `tests/tests/threads/libcs_state.rs`, which stands in for libc's abort.
