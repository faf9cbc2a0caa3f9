# Going back undid a claim that another job had won

- **Found by** an independent test of jobs that share a queue.
- **Showed as** 27 to 44 of 200 shots done twice, with status 0. Two jobs had raced for a shot by `O_EXCL` or `rename`, and the loser went back.
- **Cause.** A call's records are logged before it is made, and stayed if it then failed or was never made.
- **Fix.** They are withdrawn ([entry 960](../960-claims.md)). The undo log's format has changed.
- **Test.** `a_claim_that_another_program_has_won_is_not_undone` and the next in `tests/tests/revival.rs`.
