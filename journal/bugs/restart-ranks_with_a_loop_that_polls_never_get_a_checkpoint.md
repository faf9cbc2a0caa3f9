# Ranks whose stores are ordered never got a checkpoint

- **Found by** an independent test of restarts.
- **Showed as** a warning about a timer that the program had not made, and a job that went back to its start.
- **Cause.** The timer by which a rank shows its stores was taken for the program's.
- **Fix.** It is counted as a thread's is, and a copy starts it again.
- **Test.** `ranks_whose_stores_are_ordered_go_back_to_their_checkpoints` in `tests/tests/revival.rs`.
