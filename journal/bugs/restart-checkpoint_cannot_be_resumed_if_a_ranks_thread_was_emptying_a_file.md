# A checkpoint could not be resumed if a rank's second thread was just emptying a file

- **Found by** an independent test of `restart` with ranks.
- **Showed as** "has 0 bytes, and had 8388608 bytes at the checkpoint" from `--resume`, though nothing had touched the file.
- **Cause.** Each machine measured the job's files once its own ranks had halted. A thread on another machine had announced its change, and made it a moment later.
- **Fix.** Ranks halt in a round of their own, `Order::Halt`. Only then does any machine sync, measure or sample a file.
- **Cost.** The ranks stand still for one more round of the wardens at each checkpoint.
- **Test.** `so_are_ranks_of_which_one_has_a_thread_that_empties_files` in `tests/tests/revival.rs`.
