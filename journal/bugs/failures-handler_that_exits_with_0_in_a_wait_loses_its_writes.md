# A rank whose signal handler exited with 0 during a wait lost what the handler had written

- **Found by** an independent test of ranks.
- **Showed as** a zero for the other rank, after a barrier that gave 0.
- **Cause.** The store went to a private copy, and a rank that exits in the middle of a call did not leave the job.
- **Fix.** It gives up the call, and then leaves. Another thread that was in that call never returns from it. A barrier cannot be given up, so there such a store stops the rank.
- **Test.** `lives::a_handler_exits_in_a_wait` in `tests/tests/ranks.rs`.
