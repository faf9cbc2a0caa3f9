# Under `continue`, a plain store that a fence followed outlived its dead holder

- **Found by** an independent test of the five promises.
- **Showed as** a debit without its credit.
- **Cause.** Any store just before a fence was taken for a sequentially consistent one, and so was saved at once under its word's lock.
- **Fix.** A compiler that writes a fence as a locked instruction writes such a store as `xchg`. So a store of up to eight bytes before that fence is plain, and stays in the section of a thread that the job outlives.
- **Cost.** Whoever reads it waits for the unlock, as for any other write of the section.
- **Left.** Before `mfence` the two cannot be told apart. That is a known bug.
- **Test.** `fence` in `no_call_lets_half_a_section_outlive_its_holder`, in `tests/tests/threads.rs`.
