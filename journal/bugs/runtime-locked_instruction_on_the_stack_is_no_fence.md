# A fence that is written as a locked instruction on the stack does nothing, so two threads enter Dekker's section

- **Found by** an independent test of atomics.
- **Showed as** the title says. The default mode, no fault. Each of two threads stores its flag, makes a fence and loads the other's. The fence is `lock addl $0,-128(%rsp)` or `lock notb` on a local byte. Both are usual ways to write one by hand, since they are cheaper than `mfence`. (From memory, DPDK uses the first and Boost.Atomic the second; neither was at hand to try.) Each form shows it alone. The status is 0, with no warning. The control uses `mfence`.
- **Cause.** `is_fence` in `crates/preload/src/atomics/scan.rs` knows only `mfence` and `lock or $0` on `rsp`. Any other is an ordinary atomic, and `perform` in `atomics/mod.rs` just runs it if its word is private, as a thread's stack is.
- **Fix.** A locked instruction on a private variable in the function's own frame is a fence. It costs a publication.
- **Test.** `a_locked_instruction_on_the_stack_is_a_fence` in `tests/tests/threads/atomics.rs`.
