# A healthy machine gave up, because the job flooded its link

- **Found by** an independent test of machines' failures.
- **Showed as** "lost some machines for 31 s".
- **Cause.** The voters' answers were queued behind bulk for longer than a lease lasts, and that counted as being cut off.
- **Fix.** Its patience starts again whenever bulk arrives. Its workers still stand until the queue has drained.
- **Test.** `a_machine_does_not_give_up_while_bulk_still_reaches_it` in `crates/protocol/src/membership/tests/stories.rs`.
