# A new thread of a strict job waited for itself

- **Found by** CI, once, in the plain build of `the_constructs_work_in_fortran`.
- **Showed as** a job whose six workers were asleep, with nothing printed. No stop for deadlock came, since one of them was in no call.
- **Cause.** A strict job's new thread calls `ordering::begin`, which fills the cell `ON_REMINDER`. Its interrupts are on by then, and each has `strict::follow` call that function too.
  One that came while the cell was being filled waited for that to end. The others then waited for this thread at their first barrier. Any strict job could meet it whenever it created a thread.
- **How it was found.** 3,417 runs of the unchanged build all ended, on one to five cores and with short random `SIGSTOP`s. Reading `trust/reentry.rs`, `services/stacks.rs` and the node's part found nothing.
  A patched build had random sleeps around the driver, the line and each interrupt, and served an interrupt at every tick of a faster timer. It hung in 2 of 1,904 runs.
  In both, a thread slept on that cell's futex, with the cell's initialiser beneath the signal's frame. One signal was a tick, and the other an interrupt from the node.
  CI's hang has no backtrace, so that it was this one rests on its symptoms.
- **Fix.** The cell is filled inside the runtime, where an interrupt waits. The driver is told only by whichever call gets there first.
- **Test.** `an_interrupt_may_begin_to_order_stores_while_its_thread_does` in `crates/lockclock/src/runtime/interrupts.rs` puts the second call after each instruction of the first.
  The harness now describes a job that hangs (`tests/src/hangs.rs`).
