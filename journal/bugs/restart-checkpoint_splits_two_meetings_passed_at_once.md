# A checkpoint could split two meetings that were passed at once

- **Found by** the simulator, when two more orders in going back gave its seeds other moments.
- **Showed as** a meeting with no serial waiter after a restart: the team's members were a meeting apart.
- **Cause** (read, not traced). The second of two such meetings counts as no pass. So a worker whose answer to it was still on its way seemed to be waiting at a barrier that was shut,
  and waited there again after the restart, while the others had passed it.
- **Fix.** Workers also count each time that they hear of such a pair, and no checkpoint is taken while only some have.
- **Test.** `a_checkpoint_does_not_split_two_meetings_that_are_passed_at_once` in `crates/sim/tests/scripted/restarts.rs`.
