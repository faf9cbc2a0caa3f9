# A signal that came while a thread was showing its ordered stores hung the job

- **Found by** `atomics_of_any_size_lose_no_change` and the independent scene `handlers_add_too`, which hung in most runs.
- **Showed as** a thread that held an atomic word's lock for good, while it waited for the answer to an interrupt.
- **Cause.** The signal was put off by system calls of libc's, which the trap took for the program's. So it showed the stores again, within the first
  interrupt. A node keeps one interrupt for each worker, and answered the two once.
- **Fix.** Those calls are made as the runtime's own, and no stores are shown while an interrupt awaits its answer.
- **Test.** Those two: the first is in `tests/tests/threads/atomics.rs`.
