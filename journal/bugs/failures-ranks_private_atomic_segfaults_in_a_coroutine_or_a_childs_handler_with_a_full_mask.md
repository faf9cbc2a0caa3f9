# A rank's atomic instruction on private memory still segfaults in a coroutine, or in a child's handler, that blocks all signals

- **Found by** an independent test of ranks' atomics.
- **Showed as** the title says. No fault. Either `swapcontext` enters a context with a full mask (also one that `getcontext` saved before the first region), or a child of `fork` installs a handler with a full `sa_mask`. An atomic add there kills the process.
- **Cause.** Atomic instructions trap by SIGSEGV. `setcontext` and `swapcontext` set the mask by a system call of their own. In a child, `sigaction` for other signals than faults goes straight to libc, so no relay unblocks the faults.
- **Fix.** `setcontext` and `swapcontext` take the faults out of the mask. All handlers of a rank's child go through the relay, which unblocks them.
- **Test.** `private_atomics_work_in_contexts_and_handlers_with_full_masks` in `tests/tests/ranks.rs`.
